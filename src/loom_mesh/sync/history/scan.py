"""Lists the old epochs that a node must hold, and finds what its store lacks of them."""

import bisect
import functools
import itertools
from collections.abc import Iterator
from enum import IntEnum
from typing import NamedTuple, TypeAlias

from loom_mesh.chain.state import ChainState
from loom_mesh.storage.layout import REPLICA_COUNT, StorageLayout
from loom_mesh.sync.catch_up.state_sync import MAX_BLOCK_BYTES
from loom_mesh.sync.history.inventory import EpochSet, build_epoch_mask, iterate_epoch_ranges
from loom_mesh.sync.history.ledger_replica import (
    LedgerReplica,
    MissingEntries,
    MissingProof,
    MissingState,
    VerifiedBatch,
)
from loom_mesh.sync.history.replicas import (
    Holder,
    compute_holder_quantile,
    compute_rank,
    is_delta_holder,
    is_entry_holder,
    is_replica,
)
from loom_mesh.sync.history.scarcity import compute_repair_share, find_scarce_epochs
from loom_mesh.sync.streams import Stream

MAX_WEIGHT_CHUNK_COUNT = 64  # In one step of a repair.


class Content(IntEnum):
    """From `ENTRIES` on, each includes the previous one."""

    INITIAL_WEIGHTS = 0  # Of a successor run.
    INTACT_WEIGHTS = 1  # The same, but their check reads every byte.
    ENTRIES = 2  # With the state before their segment.
    PROOFS = 3
    DELTAS = 4
    INTACT_DELTAS = 5  # Their check reads every byte.


class Holding(NamedTuple):
    epochs: range  # Within one segment.
    content: Content


class MissingBlobs(NamedTuple):
    stream: Stream
    digests: list[bytes]
    max_bytes: int


MissingData: TypeAlias = MissingBlobs | MissingState | MissingEntries | VerifiedBatch | None

INITIAL_WEIGHTS = Holding(range(1), Content.INITIAL_WEIGHTS)
INTACT_WEIGHTS = Holding(range(1), Content.INTACT_WEIGHTS)


def list_ledger_share(replica: LedgerReplica, state: ChainState, seed: bytes, first_epoch: int) -> list[Holding]:
    """Return what cannot be recomputed of a node's segments, up to the `first_epoch` to which its ledger skipped."""
    segments = replica.layout.list_segments(first_epoch)
    segments = [epochs for epochs in segments if is_replica(state, seed, epochs.start - 1)]
    holds_weights = replica.initial_root is not None and is_replica(state, seed, 0)
    # Consecutive segments yield most proofs and each other's states.
    holdings = [Holding(epochs, content) for content in (Content.ENTRIES, Content.PROOFS) for epochs in segments]
    return holdings + [INITIAL_WEIGHTS] * (holds_weights and 0 not in replica.store.list_snapshots())


def iterate_holdings(
    replica: LedgerReplica, state: ChainState, holder: Holder, first_epoch: int, keeps_history: bool
) -> Iterator[Holding]:
    """Yield the deltas of a node's segments, and then everything that it must hold, for a check of every byte."""
    layout, is_successor, seed = replica.layout, replica.initial_root is not None, holder.find_seed(state)
    if is_successor and (keeps_history or is_replica(state, seed, 0) or 0 in replica.store.list_snapshots()):
        yield INTACT_WEIGHTS
    assigned: list[range] = []
    others: list[range] = []
    for epochs in layout.list_segments(state.epoch):
        is_assigned = keeps_history or is_replica(state, seed, epochs.start - 1)
        (assigned if is_assigned else others).extend(layout.split_stripes(epochs))
    retention_start = layout.find_retention_start(state.epoch)
    presence_epochs = sorted(state.accounts[node_id].presence_epoch for node_id in state.registry)

    def estimate_copy_count(epochs: range) -> float:
        """Count the remaining voters, and the replicas that fetch these deltas sooner than this node."""
        voter_count = bisect.bisect_left(presence_epochs, epochs.start) * (epochs.start > retention_start)
        return voter_count + compute_rank(seed, epochs.start) * min(REPLICA_COUNT, len(state.registry))

    for epochs in sorted(assigned, key=estimate_copy_count):
        yield Holding(epochs, Content.DELTAS)
    yield from (Holding(epochs, Content.INTACT_DELTAS) for epochs in assigned)
    node_id = state.find_node_id(holder.transport_key)
    presence_epoch = state.epoch if node_id is None else state.accounts[node_id].presence_epoch
    # After a lost store, the account still has its old `presence_epoch`. A large mesh has the extra holders instead.
    retention_start = max(presence_epoch, retention_start, first_epoch * layout.has_extra_holders(len(state.registry)))
    for epochs in reversed(others):
        if epochs.start > retention_start or layout.find_segment_start(epochs.start) >= first_epoch:
            yield Holding(epochs, Content.INTACT_DELTAS if epochs.start > retention_start else Content.ENTRIES)


def list_extra_entries(layout: StorageLayout, state: ChainState, seed: bytes, first_epoch: int) -> list[Holding]:
    """Return the entries up to `first_epoch` that a node holds beyond its share."""
    return [
        Holding(epochs, Content.PROOFS)
        for epochs in layout.list_segments(first_epoch)
        if is_entry_holder(layout, seed, epochs.start - 1) and not is_replica(state, seed, epochs.start - 1)
    ]


def list_extra_deltas(layout: StorageLayout, state: ChainState, seed: bytes) -> list[Holding]:
    """Return the deltas that a node holds without being their replica, in an order that differs between nodes."""
    stripes = [
        stripe
        for epochs in layout.list_segments(state.epoch)
        if is_delta_holder(layout, state, seed, epochs.start - 1) and not is_replica(state, seed, epochs.start - 1)
        for stripe in layout.split_stripes(epochs)
    ]
    stripes.sort(key=lambda stripe: compute_rank(seed, stripe.start))
    return [Holding(stripe, Content.DELTAS) for stripe in stripes]


def select_scarce_holdings(
    layout: StorageLayout, state: ChainState, seed: bytes, holdings: list[Holding]
) -> list[Holding]:
    """Return the extra `holdings` that too few of their voters still store."""
    accounts = [state.accounts[node_id] for node_id in state.registry]
    find_epochs = functools.cache(lambda share: find_scarce_epochs(layout, state, accounts, share))

    def is_scarce(holding: Holding) -> bool:
        is_delta, start = holding.content >= Content.DELTAS, layout.find_segment_start(holding.epochs.start)
        scarce = find_epochs(compute_repair_share(compute_holder_quantile(layout, seed, start, is_delta)))
        return bool(build_epoch_mask(holding.epochs) & (scarce.deltas if is_delta else scarce.entries))

    return list(filter(is_scarce, holdings))


def split_holdings(layout: StorageLayout, missing: EpochSet) -> list[Holding]:
    """Return holdings that cover `missing`, first those that cannot be recomputed."""
    holdings = [INITIAL_WEIGHTS] * (missing.entries & 1)
    for epochs in layout.list_segments((missing.entries | missing.deltas).bit_length()):
        mask = build_epoch_mask(epochs)
        if stop := (missing.entries & mask).bit_length():
            holdings.append(Holding(range(epochs.start, stop), Content.PROOFS))
        for delta_epochs in iterate_epoch_ranges(missing.deltas & mask):
            holdings += [Holding(stripe, Content.DELTAS) for stripe in layout.split_stripes(delta_epochs)]
    return sorted(holdings, key=lambda holding: holding.content)


def find_missing_data(replica: LedgerReplica, state: ChainState, holding: Holding) -> MissingData:
    """Return what must be downloaded next for `holding`, or None if it is complete."""
    (epochs, content), store = holding, replica.store
    if content < Content.ENTRIES:
        digests = [] if 0 in store.list_snapshots() else _list_missing_weight_blobs(replica, reads_leaves=False)
        if content == Content.INTACT_WEIGHTS:
            digests = digests or _list_missing_weight_blobs(replica, reads_leaves=True)
        return MissingBlobs(Stream.OLD_LEDGER, digests, replica.chunk_bytes) if digests else None
    deltas = list(replica.iterate_part_digests(epochs))
    missing = replica.find_missing_data(state, epochs, len(deltas), needs_proofs=content >= Content.PROOFS)
    if isinstance(missing, MissingProof):
        return MissingBlobs(Stream.OLD_LEDGER, [missing.digest], MAX_BLOCK_BYTES)
    if missing or content < Content.DELTAS:
        return missing
    if content == Content.INTACT_DELTAS:
        digests = [digest for digest in itertools.chain(*deltas) if store.read_blob(digest) is None]
    else:
        digests = [digest for digest in itertools.chain(*deltas) if not store.has_blob(digest)]
    return MissingBlobs(Stream.HISTORY, digests, replica.layout.part_bytes) if digests else None


def _list_missing_weight_blobs(replica: LedgerReplica, reads_leaves: bool) -> list[bytes]:
    return list(itertools.islice(replica.iterate_missing_weight_blobs(reads_leaves), MAX_WEIGHT_CHUNK_COUNT))
