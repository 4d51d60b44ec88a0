"""Keeps old epochs fetchable after the nodes that voted on them have left, and replaces corrupt records.

A node repairs one holding at a time: first for clients, then its share of the ledger, then whatever its scan finds.
"""

import functools
from collections import deque
from collections.abc import Iterator, Mapping

from loom_mesh.chain.records import Block
from loom_mesh.chain.state import ChainState
from loom_mesh.overlay.effects import JobQueue, Outbox
from loom_mesh.storage.archive import Archive
from loom_mesh.sync import history_scan
from loom_mesh.sync.downloads import Channel, EntryDownload
from loom_mesh.sync.history_scan import Content, Holding, MissingBlobs, MissingData
from loom_mesh.sync.ledger import Ledger
from loom_mesh.sync.replicas import sort_holders
from loom_mesh.sync.state_sync import StateSync
from loom_mesh.sync.streams import Stream

SHARE_EPOCH_KEY = "ledger_share_epoch"
PARALLEL_ENTRY_COUNT = 16
PARALLEL_BLOB_COUNT = 4
MAX_REQUEST_COUNT = 16
REPAIR_TIMEOUT_TICKS = 8  # Without progress for this long, the next holding is repaired.
SHARE_TIMEOUT_COUNT = 8  # After so many timeouts in a row, the rest of the share is unobtainable and blocks no join.
RESCAN_REGISTRY_SHARE = 0.8  # A registry that shrinks to this assigns enough new segments to restart the scan.


class History:
    def __init__(
        self,
        outbox: Outbox,
        transport_key: bytes,
        archive: Archive,
        ledger: Ledger,
        channels: Mapping[Stream, Channel],
        keeps_history: bool,
    ) -> None:
        self._outbox, self._transport_key, self._archive, self._ledger = outbox, transport_key, archive, ledger
        self._layout, self._keeps_history = archive.layout, keeps_history
        self._channels = {stream: channels[stream] for stream in (Stream.OLD_LEDGER, Stream.HISTORY)}
        self._entries = EntryDownload(channels[Stream.OLD_LEDGER], archive.rules, self._store_entries)
        self._sources: list[bytes] = []
        self._requests: deque[Holding] = deque()
        self._share: deque[Holding] = deque()
        self._scan: Iterator[Holding] = iter(())
        self._scan_state, self._scan_first_epoch, self._scan_tick_count = ledger.state, -1, 0
        self._share_epoch = archive.read_value(SHARE_EPOCH_KEY, int)  # The `first_epoch` of the last complete share.
        self._scanned: deque[Holding] = deque()  # Taken from `_scan`, and not yet complete.
        self._queue: deque[Holding] | None = None  # Its first holding is being checked or repaired.
        self._idle_tick_count: int | None = None  # None unless a download is in progress.
        self._repair_epoch = self._share_timeout_count = 0
        self._peer_delay_ticks = 0  # Until a peer's request may interrupt a repair again.
        self._parent: ChainState | None = None  # Of the next entry that is downloaded.
        self._state_sync: StateSync | None = None

    def lacks_ledger_share(self) -> bool:
        if self._scan_first_epoch != self._ledger.first_epoch:
            self._start_scan()
        return bool(self._share) and self._share_epoch != self._ledger.first_epoch

    def handle_tick(self, sources: list[bytes]) -> None:
        """Call about once per epoch while the ledger is current."""
        self._sources = sources
        self._scan_tick_count += 1
        self._peer_delay_ticks -= 1
        has_shrunk = len(self._ledger.state.registry) < RESCAN_REGISTRY_SHARE * len(self._scan_state.registry)
        if has_shrunk or self._scan_first_epoch != self._ledger.first_epoch:
            self._start_scan()
        for stream, channel in self._channels.items():  # The servers have new budgets.
            channel.resolver.reset_backoff(stream)
        if self._idle_tick_count is not None:
            self._idle_tick_count += 1
            if self._idle_tick_count == REPAIR_TIMEOUT_TICKS:
                self._skip_holding()
        self._check_next_holding()

    def request_epoch(self, epoch: int, needs_delta: bool) -> None:
        """Fetch a finalized epoch and the next ones for a client. Epoch 0 stands for a successor's initial weights."""
        ledger, layout = self._ledger, self._layout
        epochs = range(epoch, min(ledger.state.epoch, layout.find_segment_start(epoch) + layout.segment_epochs) + 1)
        if not epochs or len(self._requests) == MAX_REQUEST_COUNT:
            return
        if epoch == 0:
            holding = history_scan.INITIAL_WEIGHTS
        elif needs_delta:
            holding = Holding(history_scan.split_stripes(layout, epochs)[0], Content.INTACT_DELTAS)
        else:
            holding = Holding(epochs, Content.PROOFS)
        if not any(epoch in other.epochs and other.content >= holding.content for other in self._requests):
            if not self._requests:
                self.cancel_repair()
            self._requests.append(holding)
            self._check_next_holding()

    def request_entry_for_peer(self, epoch: int) -> None:
        """Any peer can prompt this, so it must leave time for the scan."""
        if epoch and not self._requests and (self._queue is None or self._peer_delay_ticks <= 0):
            self._peer_delay_ticks = 4 * REPAIR_TIMEOUT_TICKS
            self.request_epoch(epoch, needs_delta=False)

    def cancel_repair(self) -> None:
        if self._idle_tick_count is None:
            return
        if self._state_sync:
            self._state_sync.cancel()
        self._entries.request_entries(self._ledger.state, 0)
        for channel in self._channels.values():
            channel.cancel_fetches()
        self._queue = self._idle_tick_count = self._parent = self._state_sync = None

    def _start_scan(self) -> None:
        self.cancel_repair()
        state, key, first_epoch = self._ledger.state, self._transport_key, self._ledger.first_epoch
        self._scan_state, self._scan_first_epoch = state, first_epoch
        self._scan_tick_count = self._share_timeout_count = 0
        self._share = deque(history_scan.list_ledger_share(self._archive, state, key, first_epoch))
        self._scanned, self._scan = deque(), self._iterate_holdings()

    def _iterate_holdings(self) -> Iterator[Holding]:
        """The generator reads the ledger only once the share is complete."""
        state, first_epoch = self._ledger.state, self._ledger.first_epoch
        yield from history_scan.iterate_holdings(
            self._layout, state, self._transport_key, first_epoch, self._keeps_history
        )

    def _check_next_holding(self) -> None:
        if self._queue is not None:
            return
        if not (self._requests or self._share or self._scanned):
            if holding := next(self._scan, None):
                self._scanned.append(holding)
            elif self._scan_tick_count >= self._layout.state_interval_epochs:
                self._start_scan()
        if queue := self._requests or self._share or self._scanned:
            self._queue = queue
            job = functools.partial(history_scan.find_missing_data, self._archive, self._ledger.state, queue[0])
            on_done = functools.partial(self._start_repair, queue)
            self._outbox.call_when_synced(lambda: self._outbox.submit_job(JobQueue.SNAPSHOT, job, on_done))

    def _skip_holding(self) -> None:
        queue = self._queue
        self.cancel_repair()
        if queue is self._share and self._share_timeout_count < SHARE_TIMEOUT_COUNT:
            self._share_timeout_count += self._ledger.state.epoch > self._repair_epoch  # Not during a partition.
            queue.rotate(-1)
        elif queue:
            self._outbox.record_event("repair_failed", epoch=queue[0].epochs.start, content=queue[0].content.name)
            self._remove_holding(queue)

    def _remove_holding(self, queue: deque[Holding]) -> None:
        queue.popleft()
        if queue is self._share and not queue and self._share_epoch != self._scan_first_epoch:
            self._share_epoch = self._scan_first_epoch
            self._outbox.write_values({SHARE_EPOCH_KEY: self._share_epoch})

    def _start_repair(self, queue: deque[Holding], missing: MissingData) -> None:
        epochs, content = queue[0]
        if missing is None:
            self._queue = None
            self._remove_holding(queue)
            if self._requests or content != Content.INTACT_DELTAS:  # The scan reads one stripe per tick.
                self._check_next_holding()
            return
        self._idle_tick_count, self._repair_epoch = 0, self._ledger.state.epoch
        channel = self._channels[missing.stream if isinstance(missing, MissingBlobs) else Stream.OLD_LEDGER]
        channel.set_sources(sort_holders(self._ledger.state, self._layout, epochs.start, self._sources))
        if isinstance(missing, MissingBlobs):
            self._fetch_blobs(channel, epochs.start, missing)
        elif isinstance(missing, Block):
            archive, epoch = self._archive, missing.epoch - 1
            self._state_sync = StateSync(self._outbox, archive, channel, channel, epoch, self._store_state, str(epoch))
            self._state_sync.on_progress = self._record_progress
            self._state_sync.start_from_block(missing)
        else:
            self._parent = missing
            self._store_entries()

    def _record_progress(self) -> None:
        self._idle_tick_count = self._share_timeout_count = 0

    def _end_download(self) -> None:
        self.cancel_repair()
        self._check_next_holding()

    def _fetch_blobs(self, channel: Channel, epoch: int, missing: MissingBlobs) -> None:
        pending, unrequested = set(missing.digests), iter(dict.fromkeys(missing.digests))

        def fetch_next_blob() -> None:
            if digest := next(unrequested, None):
                channel.fetch_blob(epoch, digest, missing.max_bytes, functools.partial(store_blob, digest))

        def store_blob(digest: bytes, blob: bytes) -> None:
            self._outbox.write_values({}, [blob])
            self._record_progress()
            pending.remove(digest)
            fetch_next_blob()
            if not pending:
                self._end_download()

        for _ in range(PARALLEL_BLOB_COUNT):
            fetch_next_blob()

    def _store_state(self, state: ChainState | None) -> None:
        if state:
            self._outbox.write_values(self._archive.encode_state(state))
        self._end_download()

    def _store_entries(self) -> None:
        if (parent := self._parent) is None or not self._queue:
            return
        last_epoch = self._queue[0].epochs[-1]
        while entry := self._entries.take_successor(parent):
            state = self._archive.rules.apply_entry(parent, entry)
            self._outbox.write_values(*self._archive.encode_entry(parent, entry, state, is_latest=False))
            self._record_progress()
            parent = state
        self._parent = parent
        self._entries.request_entries(parent, min(last_epoch, parent.epoch + PARALLEL_ENTRY_COUNT))
        if parent.epoch >= last_epoch:
            self._end_download()
