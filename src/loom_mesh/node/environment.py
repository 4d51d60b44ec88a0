"""Everything that the node core needs from outside. The asyncio runtime and the simulator each supply one."""

import secrets
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import Protocol, TypeVar

from loom_mesh.chain.admission import Ticket
from loom_mesh.chain.planner import Plan
from loom_mesh.chain.records import MAX_BITMAP_BYTES
from loom_mesh.chain.transition import ChainRules
from loom_mesh.crypto.keys import NodeKey
from loom_mesh.learning.interface import Learner
from loom_mesh.network.interface import Address, Clock, Contact, Transport
from loom_mesh.network.limits import TransportLimits
from loom_mesh.overlay.effects import JobQueue as JobQueue
from loom_mesh.storage.interface import Store
from loom_mesh.stored_runs.interface import RunReader
from loom_mesh.sync.catch_up.snapshot_download import SnapshotMirror

Result = TypeVar("Result")


class JobRunner(Protocol):
    def submit_job(self, queue: JobQueue, job: Callable[[], Result], on_done: Callable[[Result], None]) -> None:
        """Run `job` off the event loop, then `on_done` on it. An exception in either stops the node."""


@dataclass(frozen=True)
class NodeSettings:
    key: NodeKey
    name: str
    advertised_address: Address | None  # Peers test it.
    ticket: Ticket | None = None
    bootstrap_peers: tuple[Contact, ...] = ()
    is_outbound_only: bool = False  # The node never registers as public.
    keeps_history: bool = False
    known_checkpoint: tuple[int, bytes] | None = None  # An epoch that this node has verified before, and its hash.


@dataclass(frozen=True)
class Environment:
    rules: ChainRules
    learner: Learner
    store: Store
    clock: Clock
    transport: Transport
    jobs: JobRunner
    record_event: Callable[[str, dict[str, object]], None]
    generate_entropy: Callable[[int], bytes] = secrets.token_bytes
    retired_archives: Mapping[bytes, RunReader] = field(default_factory=dict)  # Read-only, by run id.
    snapshot_mirror: SnapshotMirror | None = None


def create_transport_limits(plan: Plan, uplink_bytes_per_second: float | None = None) -> TransportLimits:
    return TransportLimits(
        uplink_bytes_per_second=uplink_bytes_per_second or plan.uplink_bytes_per_second,
        max_uplink_factor=1 if uplink_bytes_per_second else 2,
        datagram_bytes=plan.datagram_bytes,
        # The registry, and so the signer bitmap of an entry, can outgrow the plan.
        max_message_bytes=max(plan.delta_part_bytes, plan.chunk_bytes) + plan.entry_bytes + MAX_BITMAP_BYTES,
        window_limit_bytes=plan.usable_traffic_bytes,
        window_seconds=plan.nominal_epoch_seconds,
        peer_quota_bytes=plan.peer_quota_bytes,
    )
