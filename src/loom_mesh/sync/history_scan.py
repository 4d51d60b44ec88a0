"""Lists the old epochs that a node must hold, and finds what its archive lacks of them.

The mountain range in the current state proves any old block, that block proves the state before it, and that state
verifies the following certificates.
"""

import bisect
import itertools
from collections.abc import Iterator
from enum import IntEnum
from typing import NamedTuple, TypeAlias

from loom_mesh.chain.records import Block, list_part_digests
from loom_mesh.chain.state import ChainState
from loom_mesh.storage.archive import Archive, MissingBlobError
from loom_mesh.storage.layout import REPLICA_COUNT, StorageLayout
from loom_mesh.sync.replicas import compute_rank, is_replica
from loom_mesh.sync.state_sync import MAX_BLOCK_BYTES
from loom_mesh.sync.streams import Stream

MAX_STRIPE_EPOCHS = 32
MAX_STRIPE_BYTES = 16 << 20
MAX_WEIGHT_CHUNK_COUNT = 64  # In one step of a repair.


class Content(IntEnum):
    """From `ENTRIES` on, each includes the previous one."""

    INITIAL_WEIGHTS = 0  # Of a successor run.
    ENTRIES = 1  # With the state before their segment.
    PROOFS = 2
    DELTAS = 3
    INTACT_DELTAS = 4  # Their check reads every byte.


class Holding(NamedTuple):
    epochs: range  # Within one segment.
    content: Content


class MissingBlobs(NamedTuple):
    stream: Stream
    digests: list[bytes]
    max_bytes: int


# A block stands for the state before it, and a state for the entries after it.
MissingData: TypeAlias = MissingBlobs | Block | ChainState | None

INITIAL_WEIGHTS = Holding(range(1), Content.INITIAL_WEIGHTS)


def list_ledger_share(archive: Archive, state: ChainState, transport_key: bytes, first_epoch: int) -> list[Holding]:
    """Return what cannot be recomputed of a node's segments, up to the `first_epoch` to which its ledger skipped."""
    segments = archive.layout.list_segments(first_epoch)
    segments = [epochs for epochs in segments if is_replica(state, transport_key, epochs.start - 1)]
    holds_weights = archive.rules.genesis.predecessor is not None and is_replica(state, transport_key, 0)
    # Consecutive segments yield most proofs and each other's states.
    holdings = [Holding(epochs, content) for content in (Content.ENTRIES, Content.PROOFS) for epochs in segments]
    return holdings + [INITIAL_WEIGHTS] * (holds_weights and 0 not in archive.store.list_snapshots())


def iterate_holdings(
    layout: StorageLayout, state: ChainState, transport_key: bytes, first_epoch: int, keeps_history: bool
) -> Iterator[Holding]:
    """Yield the deltas of a node's segments, and then everything that it must hold, for a check of every byte."""
    assigned: list[range] = []
    others: list[range] = []
    for epochs in layout.list_segments(state.epoch):
        is_assigned = keeps_history or is_replica(state, transport_key, epochs.start - 1)
        (assigned if is_assigned else others).extend(split_stripes(layout, epochs))
    retention_start = layout.find_retention_start(state.epoch)
    presence_epochs = sorted(state.accounts[node_id].presence_epoch for node_id in state.registry)

    def estimate_copy_count(epochs: range) -> float:
        """Count the remaining voters, and the replicas that fetch these deltas sooner than this node."""
        voter_count = bisect.bisect_left(presence_epochs, epochs.start) * (epochs.start > retention_start)
        return voter_count + compute_rank(transport_key, epochs.start) * min(REPLICA_COUNT, len(state.registry))

    for epochs in sorted(assigned, key=estimate_copy_count):
        yield Holding(epochs, Content.DELTAS)
    yield from (Holding(epochs, Content.INTACT_DELTAS) for epochs in assigned)
    node_id = state.find_node_id(transport_key)
    presence_epoch = state.epoch if node_id is None else state.accounts[node_id].presence_epoch
    retention_start = max(presence_epoch, retention_start)
    for epochs in reversed(others):
        if epochs.start > retention_start or layout.find_segment_start(epochs.start) >= first_epoch:
            yield Holding(epochs, Content.INTACT_DELTAS if epochs.start > retention_start else Content.ENTRIES)


def split_stripes(layout: StorageLayout, epochs: range) -> list[range]:
    """A stripe is the unit in which deltas are checked and repaired."""
    length = max(2, min(MAX_STRIPE_EPOCHS, MAX_STRIPE_BYTES // layout.epoch_bytes))
    return [epochs[index : index + length] for index in range(0, len(epochs), length)]


def find_missing_data(archive: Archive, state: ChainState, holding: Holding) -> MissingData:
    """Return what must be downloaded next for `holding`, or None if it is complete."""
    (epochs, content), store = holding, archive.store
    if content == Content.INITIAL_WEIGHTS:
        missing = archive.iterate_missing_blobs(archive.read_weights_root(0))
        digests = [] if 0 in store.list_snapshots() else list(itertools.islice(missing, MAX_WEIGHT_CHUNK_COUNT))
        return MissingBlobs(Stream.OLD_LEDGER, digests, archive.rules.genesis.plan.chunk_bytes) if digests else None
    start = archive.layout.find_segment_start(epochs.start)
    entries = list(filter(None, itertools.takewhile(bool, map(archive.find_entry, epochs))))
    try:
        if (start + 1 in epochs or len(entries) < len(epochs)) and archive.find_stored_state(start) is None:
            return archive.read_ancestor_block(state, start + 1)
        if len(entries) < len(epochs):
            return archive.read_nearest_state(epochs[len(entries)] - 1)
        for epoch in (epochs.start, *epochs[-2:]) if content >= Content.PROOFS else ():
            archive.read_ancestor_block(state, epoch)
    except MissingBlobError as error:
        return MissingBlobs(Stream.OLD_LEDGER, [error.digest], MAX_BLOCK_BYTES)
    if content < Content.DELTAS:
        return None
    is_stored = store.read_blob if content == Content.INTACT_DELTAS else store.has_blob
    digests = [digest for entry in entries for digest in list_part_digests(entry.manifest) if not is_stored(digest)]
    return MissingBlobs(Stream.HISTORY, digests, archive.layout.part_bytes) if digests else None
