"""Selects the reader of a genesis version, and verifies checkpoints with any reader."""

import contextlib
from collections.abc import Callable
from typing import Any

import msgspec

from loom_mesh.audit.live_reader import LiveReader
from loom_mesh.chain.genesis import Genesis
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.crypto.signatures import BLS, SignatureScheme
from loom_mesh.errors import ChainError
from loom_mesh.stored_runs.genesis_2.reader import Genesis2Reader
from loom_mesh.stored_runs.genesis_2.records import Genesis as Genesis2
from loom_mesh.stored_runs.genesis_4.chain.genesis import Genesis as Genesis4
from loom_mesh.stored_runs.genesis_4.reader import Genesis4Reader
from loom_mesh.stored_runs.genesis_5.chain.genesis import Genesis as Genesis5
from loom_mesh.stored_runs.genesis_5.reader import Genesis5Reader
from loom_mesh.stored_runs.interface import RunReader, RunSource, decode_genesis

RecentReader = Genesis5Reader | LiveReader  # These versions know which invitation has admitted each account.
_Format = tuple[type, Callable[[Any, RunSource, SignatureScheme], RunReader]]
_LIVE_FORMAT: _Format = Genesis, LiveReader
_FROZEN_FORMATS: dict[int, _Format] = {
    2: (Genesis2, Genesis2Reader),
    3: (Genesis4, Genesis4Reader),
    4: (Genesis4, Genesis4Reader),
    5: (Genesis5, Genesis5Reader),
}


class _GenesisVersion(msgspec.Struct):
    version: int = 0


def get_genesis_type(version: int) -> type:
    return _FROZEN_FORMATS.get(version, _LIVE_FORMAT)[0]


def create_run_reader(genesis: Any, source: RunSource, scheme: SignatureScheme = BLS) -> RunReader:
    """`genesis` has the type that `get_genesis_type` gives for its version."""
    return _FROZEN_FORMATS.get(genesis.version, _LIVE_FORMAT)[1](genesis, source, scheme)


def open_run_reader(encoded_genesis: bytes, source: RunSource, scheme: SignatureScheme = BLS) -> RunReader:
    """`encoded_genesis` is JSON or MessagePack. Raises ValueError if it is malformed. The caller checks the run id."""
    genesis_type = get_genesis_type(decode_genesis(encoded_genesis, _GenesisVersion).version)
    return create_run_reader(decode_genesis(encoded_genesis, genesis_type), source, scheme)


def open_identified_run(
    encoded_genesis: bytes, run_id: bytes, source: RunSource, scheme: SignatureScheme
) -> RunReader | None:
    """Return None unless the untrusted MessagePack is the genesis of `run_id`.

    Decoding can run a planner, so the hash is checked first. Only version 2 hashes less than its whole encoding.
    """
    with contextlib.suppress(ValueError):
        is_hashed = hash_values("genesis", msgspec.Raw(encoded_genesis)) == run_id
        if is_hashed or get_genesis_type(decode_genesis(encoded_genesis, _GenesisVersion).version) is Genesis2:
            reader = open_run_reader(encoded_genesis, source, scheme)
            return reader if reader.header.run_id == run_id else None
    return None


def verify_block_hash(reader: RunReader, epoch: int) -> bytes:
    entry = reader.verify_epoch(epoch)
    return entry.block_hash if entry else reader.header.run_id


def verify_certified_hashes(reader: RunReader, epoch: int) -> tuple[bytes, bytes]:
    """Return the hash and the weights root of `epoch`. Only a successor's genesis holds a weights root."""
    if entry := reader.verify_epoch(epoch):
        return entry.block_hash, entry.weights_root
    if not (predecessor := reader.header.predecessor):
        raise ChainError(0, "no block certifies the initial weights")
    return reader.header.run_id, predecessor.weights_root
