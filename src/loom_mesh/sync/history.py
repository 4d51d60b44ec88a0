"""Keeps old epochs fetchable after the nodes that voted on them have left, and replaces corrupt records.

A node scans the epochs that it must hold without end, and repairs one at a time. The mountain range in the current
state proves any old block, that block proves the state before it, and that state verifies the following certificates.
"""

import functools
import itertools
from collections.abc import Iterator, Sequence
from typing import NamedTuple, TypeAlias

from loom_mesh.chain.records import Block
from loom_mesh.chain.state import ChainState
from loom_mesh.overlay.effects import JobQueue, Outbox
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.storage.archive import Archive, MissingBlobError
from loom_mesh.sync.downloads import Channel, EntryDownload
from loom_mesh.sync.replicas import HeldEpoch, iterate_held_epochs, sort_holders
from loom_mesh.sync.state_sync import MAX_BLOCK_BYTES, StateSync
from loom_mesh.sync.streams import Stream

MAX_SCANNED_EPOCH_COUNT = 32  # Per tick...
MAX_SCANNED_BYTES = 16 << 20  # ...and at most this much of stored deltas.
PARALLEL_FETCH_COUNT = 16
MAX_REQUEST_COUNT = 16
REPAIR_TIMEOUT_TICKS = 16  # Without progress for this long, the scan moves on.


class _MissingBlobs(NamedTuple):
    digests: list[bytes]
    max_bytes: int
    is_proof: bool = False  # It uses the state stream, so that it does not wait for a slot behind delta repair.


# A block stands for the state before it, and a state for the entries after it.
_Missing: TypeAlias = _MissingBlobs | Block | ChainState | None


class History:
    def __init__(
        self,
        outbox: Outbox,
        local: LocalState,
        archive: Archive,
        channel: Channel,
        states: Channel,
        keeps_history: bool,
    ) -> None:
        self._outbox, self._archive, self._layout = outbox, archive, archive.layout
        self._channel, self._states, self._keeps_history = channel, states, keeps_history
        self._entries = EntryDownload(channel, local.rules, self._store_entries)
        self._blob_channel = channel
        self._local, self._sources = local, list[bytes]()
        self._scan: Iterator[HeldEpoch] = iter(())
        self._items: list[HeldEpoch] = []  # The first one is being repaired.
        self._requests: dict[HeldEpoch, None] = {}  # Of clients. They precede the scan.
        self._parent: ChainState | None = None  # Of the next entry that is downloaded.
        self._state_sync: StateSync | None = None
        self._idle_tick_count: int | None = None  # None unless a repair is in progress.
        self._tick_count = archive.layout.state_interval_epochs  # Since the scan last started.
        self._progress_tick_count = 0  # Those of them in which a repair has advanced.
        self._peer_delay_ticks = 0  # Until a peer's request may interrupt a repair again.
        self._is_scanning = False
        self._was_registered = False  # When the scan last started. Only a registered node is assigned segments.

    def handle_tick(self, local: LocalState, sources: list[bytes]) -> None:
        """Call about once per epoch while the node is caught up."""
        self._local, self._sources = local, sources
        self._tick_count += 1
        self._peer_delay_ticks -= 1
        if self._parent:  # The servers have renewed their balances for entries.
            self._channel.resolver.reset_backoff(Stream.HISTORY)
        if self._idle_tick_count is not None:
            self._progress_tick_count += self._idle_tick_count == 0
            self._idle_tick_count += 1
            if self._idle_tick_count == REPAIR_TIMEOUT_TICKS:
                self._skip_segment()
        self._find_missing_data()

    def request_epoch(self, epoch: int, needs_delta: bool) -> None:
        """Fetch a finalized epoch for a client, ahead of the scan."""
        if 0 < epoch <= self._local.state.epoch and len(self._requests) < MAX_REQUEST_COUNT:
            if not self._requests:
                self.cancel_repair()
            self._requests[HeldEpoch(epoch, needs_delta, is_requested=True)] = None
            self._find_missing_data()

    def request_entry_for_peer(self, epoch: int) -> None:
        """Any peer can prompt this, so it must leave time for the scan."""
        if not self._requests and (self._idle_tick_count is None or self._peer_delay_ticks <= 0):
            self._peer_delay_ticks = 2 * REPAIR_TIMEOUT_TICKS
            self.request_epoch(epoch, needs_delta=False)

    def cancel_repair(self) -> None:
        if self._state_sync:
            self._state_sync.cancel()
        self._entries.request_entries(self._local.state, 0)
        self._blob_channel.cancel_fetches()
        self._blob_channel = self._channel  # The ledger uses the state stream while the node is behind.
        self._idle_tick_count = self._parent = self._state_sync = None

    def _skip_segment(self) -> None:
        """The following epochs have the same replicas, so each would cost another timeout."""
        find_start, item = self._layout.find_segment_start, self._items.pop(0)
        self._requests.pop(item, None)
        self.cancel_repair()
        if not item.is_requested:
            items, self._items = itertools.chain(self._items, self._scan), []
            self._scan = itertools.dropwhile(lambda later: find_start(later.epoch) == find_start(item.epoch), items)

    def _find_missing_data(self) -> None:
        if self._is_scanning or self._idle_tick_count is not None:
            return
        is_registered = self._local.node_id in self._local.state.registry
        is_outdated = self._progress_tick_count >= max(REPAIR_TIMEOUT_TICKS, self._tick_count / 2)
        if is_outdated or (is_registered and not self._was_registered):
            self._items, self._scan = [], iter(())  # Churn has changed which segments are the most urgent.
            self._tick_count = self._layout.state_interval_epochs
        if not self._items:
            count = max(2, min(MAX_SCANNED_EPOCH_COUNT, MAX_SCANNED_BYTES // self._layout.epoch_bytes))
            self._items = list(itertools.islice(self._scan, count))
            if len(self._items) < count and self._tick_count >= self._layout.state_interval_epochs:
                self._tick_count = self._progress_tick_count = 0
                self._was_registered = is_registered
                self._scan = iterate_held_epochs(self._local, self._layout, self._archive.read_first_epoch())
                epochs = range(1, self._local.state.epoch + 1) if self._keeps_history else ()
                self._scan = itertools.chain(self._scan, (HeldEpoch(epoch, True) for epoch in epochs))
        if items := list(dict.fromkeys([*self._requests, *self._items])):
            self._is_scanning = True
            job = functools.partial(_scan_items, self._archive, self._local.state, items)
            self._outbox.submit_job(JobQueue.SNAPSHOT, job, lambda result: self._start_repair(items, *result))

    def _start_repair(self, items: list[HeldEpoch], index: int, missing: _Missing) -> None:
        self._is_scanning, self._items = False, items[index:]
        for item in items[:index]:
            self._requests.pop(item, None)
        if missing is None:
            return
        self._idle_tick_count, epoch = 0, items[index].epoch
        self._channel.set_sources(holders := sort_holders(self._local.state, self._layout, epoch, self._sources))
        if isinstance(missing, _MissingBlobs):
            self._blob_channel = self._states if missing.is_proof else self._channel
            self._blob_channel.set_sources(holders)
            self._fetch_blobs(epoch, missing)
        elif isinstance(missing, Block):
            self._states.set_sources(holders)
            channels, rules = (self._states, self._states), self._local.rules
            self._state_sync = StateSync(self._outbox, rules, *channels, missing.epoch - 1, self._store_state)
            self._state_sync.start_from_block(missing)
        else:
            self._parent = missing
            self._store_entries()

    def _end_step(self) -> None:
        def continue_repair() -> None:
            self._is_scanning = False
            self._find_missing_data()

        self._idle_tick_count = self._parent = self._state_sync = None
        self._is_scanning = True
        self._outbox.call_when_synced(continue_repair)

    def _fetch_blobs(self, epoch: int, missing: _MissingBlobs) -> None:
        pending = dict.fromkeys(missing.digests)

        def store_blob(digest: bytes, blob: bytes) -> None:
            self._outbox.write_values({}, [blob])
            self._idle_tick_count = 0
            del pending[digest]
            if not pending:
                self._end_step()

        for digest in pending:
            self._blob_channel.fetch_blob(epoch, digest, missing.max_bytes, functools.partial(store_blob, digest))

    def _store_state(self, state: ChainState | None) -> None:
        if state:
            self._outbox.write_values(self._archive.encode_state(state))
        self._end_step()

    def _store_entries(self) -> None:
        if (parent := self._parent) is None:
            return
        segment_end = self._layout.find_segment_start(parent.epoch + 1) + self._layout.segment_epochs
        last_epoch = max(item.epoch for item in self._items if item.epoch <= segment_end)
        if self._items[0].is_requested:
            last_epoch = max(last_epoch, min(segment_end, self._archive.read_first_epoch()))
        while entry := self._entries.take_successor(parent):
            state = self._local.rules.apply_entry(parent, entry)
            self._outbox.write_values(*self._archive.encode_entry(parent, entry, state, is_latest=False))
            parent, self._idle_tick_count = state, 0
        self._parent = parent
        self._entries.request_entries(parent, min(last_epoch, parent.epoch + PARALLEL_FETCH_COUNT))
        if parent.epoch >= last_epoch:
            self._end_step()


def _scan_items(archive: Archive, state: ChainState, items: Sequence[HeldEpoch]) -> tuple[int, _Missing]:
    """Return the index of the first incomplete item, and what it lacks."""
    for index, (epoch, needs_delta, is_requested) in enumerate(items):
        start, entry = archive.layout.find_segment_start(epoch), archive.find_entry(epoch)
        try:
            if start and (epoch == start + 1 or entry is None):
                block = archive.read_ancestor_block(state, start + 1)
                if archive.find_stored_state(start) is None:
                    return index, block
            if is_requested and entry:
                archive.read_ancestor_block(state, epoch)
        except MissingBlobError as error:
            return index, _MissingBlobs([error.digest], MAX_BLOCK_BYTES, is_proof=True)
        if entry is None:
            return index, archive.read_nearest_state(epoch - 1)
        if needs_delta and (digests := archive.list_missing_parts(entry)):
            for later in itertools.takewhile(lambda item: item.needs_delta, items[index + 1 :]):
                is_in_segment = archive.layout.find_segment_start(later.epoch) == start
                if len(digests) < PARALLEL_FETCH_COUNT and is_in_segment and (entry := archive.find_entry(later.epoch)):
                    digests += archive.list_missing_parts(entry)
            return index, _MissingBlobs(digests, archive.layout.part_bytes)
        genesis = archive.rules.genesis
        if needs_delta and epoch == 1 and genesis.predecessor and 0 not in archive.store.list_snapshots():
            missing = archive.iterate_missing_blobs(genesis.predecessor.weights_root)
            if digests := list(itertools.islice(missing, PARALLEL_FETCH_COUNT)):
                return index, _MissingBlobs(digests, genesis.plan.chunk_bytes)
    return len(items), None
