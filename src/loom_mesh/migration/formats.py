"""The records and rules of each genesis version whose runs an upgrade can end.

A node reads the end of its own run with the live ones. The release that takes over reads it with the frozen ones.
"""

from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

from loom_mesh import PROTOCOL_VERSION
from loom_mesh.chain import light_client, records, steering
from loom_mesh.chain.genesis import GENESIS_VERSION
from loom_mesh.chain.transition import ChainRules
from loom_mesh.migration.genesis_5 import inherit_genesis_5
from loom_mesh.migration.interface import Inheritance
from loom_mesh.migration.live import inherit_current_run
from loom_mesh.storage.archive import Archive
from loom_mesh.stored_runs.genesis_5.chain import light_client as light_client_5
from loom_mesh.stored_runs.genesis_5.chain import records as records_5
from loom_mesh.stored_runs.genesis_5.chain import steering as steering_5
from loom_mesh.stored_runs.genesis_5.chain.transition import ChainRules as ChainRules5
from loom_mesh.stored_runs.genesis_5.storage.archive import Archive as Archive5


class ChainFormat(NamedTuple):
    protocol_version: int
    rules_type: Callable[..., Any]
    archive_type: Callable[..., Any]
    entry_type: type
    decode_parent_state: Callable[[Any, bytes], Any]
    list_part_digests: Callable[[Any], Sequence[bytes]]
    list_ready_nodes: Callable[[Any, Any], Sequence[int]]
    inherit_run: Callable[[Any, Any], Inheritance]


CHAIN_FORMATS = {
    5: ChainFormat(
        3,
        ChainRules5,
        Archive5,
        records_5.LedgerEntry,
        light_client_5.decode_parent_state,
        records_5.list_part_digests,
        steering_5.list_ready_nodes,
        inherit_genesis_5,
    ),
    GENESIS_VERSION: ChainFormat(
        PROTOCOL_VERSION,
        ChainRules,
        Archive,
        records.LedgerEntry,
        light_client.decode_parent_state,
        records.list_part_digests,
        steering.list_ready_nodes,
        inherit_current_run,
    ),
}
