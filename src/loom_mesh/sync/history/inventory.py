"""Which finalized data a node can serve, epoch by epoch."""

import functools
import itertools
import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from loom_mesh.chain.state import ChainState
from loom_mesh.network.messages import MAX_EPOCH_RANGE_COUNT, CustodyMessage, EpochRanges
from loom_mesh.overlay.effects import JobQueue, Outbox
from loom_mesh.sync.history.ledger_replica import LedgerReplica

MAX_MISSING_COUNT = 1024  # A search for a peer ends at this many missing deltas, since repair waits for its queue.


def build_epoch_mask(epochs: range) -> int:
    return (1 << len(epochs)) - 1 << epochs.start if epochs else 0


def iterate_epoch_ranges(mask: int) -> Iterator[range]:
    while mask:
        lowest_bit = mask & -mask
        stop_bit = (mask + lowest_bit) & ~mask
        yield range(lowest_bit.bit_length() - 1, stop_bit.bit_length() - 1)
        mask &= mask + lowest_bit


@dataclass(frozen=True)
class EpochSet:
    """Two masks in which bit `i` stands for epoch `i`. Entry 0 stands for a successor's initial weights."""

    entries: int = 0
    deltas: int = 0

    @classmethod
    def from_range(cls, epochs: range) -> "EpochSet":
        return cls(mask := build_epoch_mask(epochs), mask)

    @classmethod
    def from_message(cls, message: CustodyMessage, last_epoch: int) -> "EpochSet":
        def build_mask(ranges: EpochRanges) -> int:
            masks = (build_epoch_mask(range(start, min(stop, last_epoch + 1))) for start, stop in ranges)
            return functools.reduce(int.__or__, masks, 0)

        return cls(build_mask(message.entries), build_mask(message.deltas))

    def encode_ranges(self) -> tuple[EpochRanges, EpochRanges]:
        """Return the earliest ranges of each mask, as many as fit into a message."""

        def encode_mask(mask: int) -> EpochRanges:
            ranges = itertools.islice(iterate_epoch_ranges(mask), MAX_EPOCH_RANGE_COUNT)
            return tuple((epochs.start, epochs.stop) for epochs in ranges)

        return encode_mask(self.entries), encode_mask(self.deltas)

    def __and__(self, other: "EpochSet") -> "EpochSet":
        return EpochSet(self.entries & other.entries, self.deltas & other.deltas)

    def __or__(self, other: "EpochSet") -> "EpochSet":
        return EpochSet(self.entries | other.entries, self.deltas | other.deltas)

    def __sub__(self, other: "EpochSet") -> "EpochSet":
        return EpochSet(self.entries & ~other.entries, self.deltas & ~other.deltas)

    def __bool__(self) -> bool:
        return bool(self.entries or self.deltas)


def find_servable_epochs(
    replica: LedgerReplica,
    state: ChainState,
    epoch_mask: int,
    max_missing_count: float = math.inf,
    reads_blobs: bool = False,
) -> EpochSet:
    """Search the epochs of `epoch_mask`, until `max_missing_count` deltas are missing. `reads_blobs` finds damage.

    A peer verifies an entry by the state before its segment, that state's proof and the entries in between. An epoch
    therefore counts only together with those.
    """
    store, entries, deltas, missing_count = replica.store, 0, 0, 0

    def has_slice(digest: bytes) -> bool:
        return store.read_blob(digest) is not None if reads_blobs else store.has_blob(digest)

    if epoch_mask & 1 and replica.initial_root:
        missing_blobs = replica.iterate_missing_weight_blobs(reads_blobs)
        entries |= (0 in store.list_snapshots() and not reads_blobs) or not any(missing_blobs)
    for epochs in replica.layout.list_segments(state.epoch):
        stop = (epoch_mask & build_epoch_mask(epochs)).bit_length()
        if not stop or missing_count >= MAX_MISSING_COUNT or not replica.can_prove_segment(state, epochs.start - 1):
            continue
        for epoch, digests in enumerate(replica.iterate_part_digests(range(epochs.start, stop)), epochs.start):
            entries |= (bit := 1 << epoch)
            if epoch_mask & bit:
                has_delta = all(map(has_slice, digests))
                deltas, missing_count = deltas | bit * has_delta, missing_count + (not has_delta)
    return EpochSet(entries, deltas)


class Inventory:
    """Caches what has been found on disk. Whoever finds data missing calls `forget_epochs`."""

    def __init__(self, outbox: Outbox, replica: LedgerReplica) -> None:
        self._outbox, self._replica = outbox, replica
        self._found = EpochSet()
        self.deleting = EpochSet()  # A queued job deletes these, and a search that precedes it still finds them.

    @property
    def held(self) -> EpochSet:
        return self._found - self.deleting

    def search_epochs(
        self, state: ChainState, epochs: EpochSet, on_done: Callable[[], None], is_exhaustive: bool = False
    ) -> None:
        """Add to `held` those of `epochs` that are synced."""

        def add_epochs(found: EpochSet) -> None:
            self._found |= found
            on_done()

        unknown, limit = epochs - self.held, math.inf if is_exhaustive else MAX_MISSING_COUNT
        job = functools.partial(find_servable_epochs, self._replica, state, unknown.entries | unknown.deltas, limit)
        self._outbox.submit_job(JobQueue.SNAPSHOT, job, add_epochs)

    def forget_epochs(self, epochs: EpochSet) -> None:
        self._found -= epochs

    def end_deletion(self, epochs: EpochSet) -> None:
        self.forget_epochs(epochs)
        self.deleting -= epochs
