"""Keeps old epochs fetchable after the nodes that voted on them have left, and replaces corrupt records.

A node repairs one holding at a time: first for clients, then its share of the ledger, then whatever its scan finds,
then further entries and deltas. What leavers hand over alternates with the last three.
"""

import functools
import random
from collections import deque
from collections.abc import Iterator, Mapping
from typing import Protocol

import msgspec

from loom_mesh.chain.state import ChainState
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.interface import Peer
from loom_mesh.network.messages import MAX_EPOCH_RANGE_COUNT, CustodyQuery
from loom_mesh.overlay.effects import JobQueue, Outbox
from loom_mesh.storage.archive import decode_value
from loom_mesh.sync.downloads import MAX_SOURCE_COUNT, Channel, EncodedEntryDownload
from loom_mesh.sync.history import scan as history_scan
from loom_mesh.sync.history.entry_survey import EntrySurvey
from loom_mesh.sync.history.inventory import EpochSet, Inventory
from loom_mesh.sync.history.ledger_replica import (
    EntryImport,
    LedgerReplica,
    MissingEntries,
    MissingState,
    VerifiedBatch,
)
from loom_mesh.sync.history.replicas import Holder, sort_holders
from loom_mesh.sync.history.scan import Content, Holding, MissingBlobs, MissingData
from loom_mesh.sync.history.server import HANDOVER_RATE_FACTOR
from loom_mesh.sync.peers import insert_bounded
from loom_mesh.sync.state_download import StateDownload
from loom_mesh.sync.streams import Stream

SHARE_EPOCH_KEY = "ledger_share_epoch"
MAX_ENTRY_SOURCE_COUNT = 4096
PARALLEL_BLOB_COUNT = 4
MAX_TIMED_OUT_BLOB_COUNT = 2 * PARALLEL_BLOB_COUNT  # Per holding and scan.
MAX_REQUEST_COUNT = 16
REPAIR_TIMEOUT_TICKS = 8  # Without progress for this long, the next holding is repaired.
CLIENT_TIMEOUT_TICKS = 4 * REPAIR_TIMEOUT_TICKS  # Without progress for this long, a client gets an error.
MIN_CLIENT_TIMEOUT_SECONDS = 60.0
SHARE_TIMEOUT_COUNT = 8  # After so many timeouts in a row, the rest of the share is unobtainable and blocks no join.
LOSS_TIMEOUT_TICKS = (SHARE_TIMEOUT_COUNT - 1) * REPAIR_TIMEOUT_TICKS  # For all parts of it that peers report lost.
WITNESS_COUNT = 6  # While over a third of these peers hold a part of the share, its timeouts do not count.
MAX_LEAVER_COUNT = 32
HANDOVER_TIMEOUT_TICKS = 32  # Without a leaver's query for this long, the rest of its epochs are not fetched.
RESCAN_REGISTRY_SHARE = 0.8  # A registry that shrinks to this assigns enough new segments to restart the scan.


class LedgerView(Protocol):
    @property
    def state(self) -> ChainState:
        """It proves the epochs, and its registry holds them."""

    @property
    def first_epoch(self) -> int:
        """Entries up to this epoch are stored only in part."""


class History:
    def __init__(
        self,
        outbox: Outbox,
        holder: Holder,
        replica: LedgerReplica,
        ledger: LedgerView,
        inventory: Inventory,
        channels: Mapping[Stream, Channel],
        keeps_history: bool,
    ) -> None:
        self._outbox, self._holder, self._replica, self._ledger = outbox, holder, replica, ledger
        self._layout, self._inventory, self._keeps_history = replica.layout, inventory, keeps_history
        self._channels = {stream: channels[stream] for stream in (Stream.OLD_LEDGER, Stream.HISTORY)}
        self._entries = EncodedEntryDownload(channels[Stream.OLD_LEDGER], self._store_entries)
        self._entry_sources: dict[int, bytes] = {}  # By epoch. A later `VerifiedBatch` can reject an entry.
        for channel in self._channels.values():
            channel.on_progress = self._record_progress
        self._sources: list[bytes] = []
        self._requests: deque[Holding] = deque()
        self._client_waits: dict[int, tuple[float, float]] = {}  # By epoch: the times of the first and last request.
        self._failed_epochs: set[int] = set()  # Of `_client_waits`: their own download has timed out.
        self._share: deque[Holding] = deque()
        self._scan: Iterator[Holding] = iter(())
        self._scan_state, self._scan_first_epoch, self._scan_tick_count = ledger.state, -1, 0
        # The `first_epoch` of the last complete share.
        self._share_epoch = decode_value(replica.store.read_record(SHARE_EPOCH_KEY) or b"", int)
        self._stored_share_epoch = self._share_epoch
        self._scanned: deque[Holding] = deque()  # Taken from `_scan`, and not yet complete.
        self._scan_end_tick: int | None = None  # The `_scan_tick_count` at which `_scan` was exhausted.
        self._extra: deque[Holding] = deque()  # Entries and deltas of segments of which it is no replica.
        self._unobtainable: set[Holding] = set()  # Of the share. Each scan tries them again.
        self._witnesses: dict[bytes, bool] = {}  # Whether each has reported the part of the share that timed out.
        self._witnessed = EpochSet()
        self._survey = EntrySurvey(outbox)  # Of the share, after its entries have timed out.
        self._missing_epoch = self._loss_tick_count = 0  # The first is the next entry that the current repair needs.
        self._handover: deque[Holding] = deque()
        self._offered = EpochSet()  # By leavers, since `_handover` was filled.
        self._leavers: dict[bytes, int] = {}  # With the remaining ticks.
        self._is_handover_turn = self._has_scan_failed = False
        self._source_offset, self._random = 0, random.Random(holder.transport_key)
        self.responsive_peers: list[bytes] = []  # Without blocks, the registry does not show who is running.
        self.is_complete = not ledger.state.epoch  # A scan has found all that this node must hold.
        self._queue: deque[Holding] | None = None  # Its first holding is being checked or repaired.
        self._idle_tick_count: int | None = None  # None unless a download is in progress.
        self._repair_epoch = self._share_timeout_count = 0
        self._peer_delay_ticks = 0  # Until a peer's request may interrupt a repair again.
        self._import: EntryImport | None = None
        self._unrequested: deque[bytes] = deque()  # The next blobs of the download.
        self._timed_out_digests: set[bytes] = set()  # Of the current holding.
        self._requested_digests: set[bytes] = set()

    def lacks_ledger_share(self) -> bool:
        if self._scan_first_epoch != self._ledger.first_epoch:
            self._start_scan()
        return bool(self._share) and self._share_epoch != self._ledger.first_epoch

    def handle_snapshot(self) -> None:
        """The tip has passed deltas that this node may lack, also if its ledger has not skipped."""
        self._start_scan()
        self.is_complete = False

    def handle_tick(self, sources: list[bytes]) -> None:
        """Call about once per epoch while the ledger is current."""
        self._sources = sources
        self._scan_tick_count += 1
        self._peer_delay_ticks -= 1
        self._leavers = {leaver: count - 1 for leaver, count in self._leavers.items() if count}
        has_shrunk = len(self._ledger.state.registry) < RESCAN_REGISTRY_SHARE * len(self._scan_state.registry)
        if has_shrunk or self._scan_first_epoch != self._ledger.first_epoch:
            self._start_scan()
        for stream, channel in self._channels.items():  # The servers have new budgets.
            channel.resolver.reset_backoff(stream)
        if self._idle_tick_count is not None:
            self._idle_tick_count += 1
            self._loss_tick_count += (is_lost := self._is_reported_lost())
            if is_lost and self._loss_tick_count >= LOSS_TIMEOUT_TICKS:
                self.cancel_repair()
            elif self._idle_tick_count == REPAIR_TIMEOUT_TICKS:
                self._skip_holding()
        self._check_next_holding()

    def request_epoch(self, epoch: int, needs_delta: bool) -> None:
        """Fetch a finalized epoch and the next ones for a client. Epoch 0 stands for a successor's initial weights."""
        ledger, layout = self._ledger, self._layout
        epochs = range(epoch, min(ledger.state.epoch, layout.find_segment_start(epoch) + layout.segment_epochs) + 1)
        if not epochs or len(self._requests) == MAX_REQUEST_COUNT:
            return
        if epoch == 0:
            holding = history_scan.INTACT_WEIGHTS
        elif needs_delta:
            holding = Holding(layout.split_stripes(epochs)[0], Content.INTACT_DELTAS)
        else:
            holding = Holding(epochs, Content.PROOFS)
        if not any(epoch in other.epochs and other.content >= holding.content for other in self._requests):
            if not self._requests:
                self.cancel_repair()
            self._requests.append(holding)
            self._check_next_holding()

    def extend_client_wait(self, epoch: int, epoch_seconds: float) -> bool:
        """Return False once clients have kept requesting `epoch` for the timeout, without progress towards it."""
        now = self._outbox.time()
        waits = {key: times for key, times in self._client_waits.items() if now - times[1] < MIN_CLIENT_TIMEOUT_SECONDS}
        start_time, _ = waits.get(epoch, (now, now))
        self._failed_epochs &= waits.keys()
        self._client_waits = waits | {epoch: (start_time, now)}
        return now - start_time < max(MIN_CLIENT_TIMEOUT_SECONDS, CLIENT_TIMEOUT_TICKS * epoch_seconds)

    def request_entry_for_peer(self, epoch: int) -> None:
        """Any peer can prompt this, so it must leave time for the scan."""
        if epoch and not self._requests and (self._queue is None or self._peer_delay_ticks <= 0):
            self._peer_delay_ticks = 4 * REPAIR_TIMEOUT_TICKS
            self.request_epoch(epoch, needs_delta=False)

    def has_requests(self) -> bool:
        return bool(self._requests)

    def has_leavers(self) -> bool:
        return bool(self._leavers)

    def request_handover(self, leaver: bytes, missing: EpochSet) -> None:
        """`leaver` holds `missing`, and waits until this node does. Only a successor has an entry 0."""
        if missing := missing - EpochSet(entries=self._replica.initial_root is None):
            self._offered |= missing
            insert_bounded(self._leavers, leaver, HANDOVER_TIMEOUT_TICKS, MAX_LEAVER_COUNT)

    def handle_report(self, peer: bytes, held: EpochSet) -> None:
        """Peers that hold the share may lack the bytes to serve it."""
        self._survey.handle_report(peer, held)
        if peer in self._witnesses and held & self._witnessed:
            self._witnesses[peer] = True
            if 3 * sum(self._witnesses.values()) > len(self._witnesses):
                self._share_timeout_count = 0

    def cancel_repair(self) -> None:
        if self._idle_tick_count is None:
            return
        self._entries.request_epochs((), 0)
        for channel in self._channels.values():
            channel.cancel_fetches()
        self._unrequested, self._requested_digests = deque(), set()
        self._queue = self._idle_tick_count = self._import = None

    def _start_scan(self) -> None:
        self.cancel_repair()
        state, first_epoch = self._ledger.state, self._ledger.first_epoch
        self.is_complete &= first_epoch in (0, self._scan_first_epoch)
        self._scan_state, self._scan_first_epoch = state, first_epoch
        self._scan_tick_count = self._share_timeout_count = self._loss_tick_count = 0
        self._scan_end_tick, self._has_scan_failed, self._survey = None, False, EntrySurvey(self._outbox)
        self._share = deque(
            history_scan.list_ledger_share(self._replica, state, self._holder.find_seed(state), first_epoch)
        )
        self._scanned, self._scan = deque(), self._iterate_holdings()

    def _iterate_holdings(self) -> Iterator[Holding]:
        """The generator reads the ledger only once the share is complete."""
        state, first_epoch = self._ledger.state, self._ledger.first_epoch
        yield from history_scan.iterate_holdings(self._replica, state, self._holder, first_epoch, self._keeps_history)

    def _select_queue(self) -> deque[Holding]:
        if self._requests:
            return self._requests
        if not (self._leavers and self._handover):
            holdings = history_scan.split_holdings(self._layout, self._offered) if self._leavers else []
            self._handover, self._offered = deque(holdings), EpochSet()
        if self._handover and self._is_handover_turn:
            return self._handover
        return self._select_own_queue() or self._handover

    def _select_own_queue(self) -> deque[Holding]:
        if self._share or self._scanned:
            return self._share or self._scanned
        holding = next(self._scan, None)
        if holding is None or holding.content == Content.INTACT_DELTAS:
            self.is_complete = not self._has_scan_failed
        if holding:
            self._scanned.append(holding)
            return self._scanned
        if self._scan_end_tick is None:
            self._scan_end_tick = self._scan_tick_count
            self._extra = self._extra or deque(self._list_extra_holdings())
        # The extra holdings get as many ticks as the scan took.
        if self._scan_tick_count < max(self._layout.state_interval_epochs, 2 * self._scan_end_tick * bool(self._extra)):
            return self._extra
        self._start_scan()
        return self._share

    def _list_extra_holdings(self) -> list[Holding]:
        state = self._ledger.state
        seed = self._holder.find_seed(state)
        holdings = history_scan.list_extra_entries(self._layout, state, seed, self._ledger.first_epoch)
        holdings += history_scan.list_extra_deltas(self._layout, state, seed)
        return history_scan.select_scarce_holdings(self._layout, state, seed, holdings)

    def _check_next_holding(self) -> None:
        if self._queue is None and (queue := self._select_queue()):
            self._queue = queue
            job = functools.partial(history_scan.find_missing_data, self._replica, self._ledger.state, queue[0])
            on_done = functools.partial(self._start_repair, queue)
            self._outbox.call_when_synced(lambda: self._outbox.submit_job(JobQueue.SNAPSHOT, job, on_done))

    def _skip_holding(self) -> None:
        queue, has_other_blobs = self._queue, not self._timed_out_digests.issuperset(self._unrequested)
        self._timed_out_digests |= self._requested_digests
        has_other_blobs &= len(self._timed_out_digests) < MAX_TIMED_OUT_BLOB_COUNT
        self._source_offset += MAX_SOURCE_COUNT // 2
        if queue is self._share and self._import:
            self._survey_share()
        self.cancel_repair()
        if not queue or (has_other_blobs and queue is not self._share):
            return
        holding = queue[0]
        if queue is self._requests:
            self._failed_epochs.update(filter(holding.epochs.__contains__, self._client_waits))
        if queue is self._share and holding not in self._unobtainable:
            if self._share_timeout_count < SHARE_TIMEOUT_COUNT:
                state = self._ledger.state  # A partition must not count.
                self._share_timeout_count += state.epoch > self._repair_epoch or state.is_finished
                self._query_witnesses(holding)
                queue.rotate(-1)
                self._is_handover_turn = True
                return
            self._unobtainable.add(holding)
        self._abandon_holding(queue)

    def _abandon_holding(self, queue: deque[Holding]) -> None:
        holding = queue[0]
        if queue is self._share or queue is self._scanned:
            self._has_scan_failed, self.is_complete = True, False
        self._outbox.record_event("repair_failed", epoch=holding.epochs.start, content=holding.content.name)
        self._remove_holding(queue)

    def _survey_share(self) -> None:
        """A peer holds a prefix of each segment, so its report needs one range for each."""
        segments = dict.fromkeys(item.epochs for item in self._share if item not in self._unobtainable)
        surveyed = list(segments)[:MAX_EPOCH_RANGE_COUNT]
        self._survey = EntrySurvey(self._outbox, ((item, self._list_witnesses(item.start)) for item in surveyed))

    def _is_reported_lost(self) -> bool:
        """A later scan gives each unobtainable holding its own timeout."""
        is_required = self._queue is self._share and self._share[0] not in self._unobtainable
        return is_required and self._survey.is_entry_lost(self._missing_epoch)

    def _list_witnesses(self, epoch: int) -> list[bytes]:
        return self._list_sources(epoch)[:WITNESS_COUNT]

    def _query_witnesses(self, holding: Holding) -> None:
        if holding.content != Content.PROOFS:
            self._witnessed = EpochSet(entries=1 << holding.epochs[-1])
            self._witnesses = dict.fromkeys(self._list_witnesses(holding.epochs.start), False)
            query = CustodyQuery(False, *self._witnessed.encode_ranges())
            for peer in self._witnesses:
                self._outbox.send_to_peer(Peer(peer), query, TrafficAccount.MEMBERSHIP)

    def _list_sources(self, epoch: int) -> list[bytes]:
        """A channel uses only the first sources, so each timeout rotates all but the most likely holders."""
        state = self._ledger.state
        holders = sort_holders(state, self._layout, epoch, self._sources)
        others = deque(holders[MAX_SOURCE_COUNT // 2 :])
        others.rotate(-self._source_offset)
        return list(dict.fromkeys([*self._leavers, *self.responsive_peers, *holders[: MAX_SOURCE_COUNT // 2], *others]))

    def _remove_holding(self, queue: deque[Holding]) -> None:
        queue.popleft()
        self._is_handover_turn, self._timed_out_digests = queue is not self._handover, set()
        if queue is self._share and not queue:
            self._set_share_epoch(self._scan_first_epoch)

    def _set_share_epoch(self, epoch: int | None) -> None:
        """A share with an unobtainable part blocks no join, but is not stored as complete."""
        self._share_epoch, stored_epoch = epoch, None if self._has_scan_failed else epoch
        if stored_epoch != self._stored_share_epoch:
            self._stored_share_epoch = stored_epoch
            self._outbox.write_values({SHARE_EPOCH_KEY: stored_epoch})

    def _start_repair(self, queue: deque[Holding], missing: MissingData) -> None:
        epochs, content = holding = queue[0]
        if missing is None:
            self._queue = None
            self._unobtainable.discard(holding)
            self._remove_holding(queue)
            # The scan reads one stripe per tick.
            if self._requests or self._handover or content != Content.INTACT_DELTAS:
                self._check_next_holding()
            return
        self._missing_epoch = (
            missing.entry_import.list_next_epochs()[0] if isinstance(missing, MissingEntries) else epochs[0]
        )
        if self._loss_tick_count >= LOSS_TIMEOUT_TICKS and self._is_reported_lost():
            self._queue = None
            self._unobtainable.add(holding)
            self._abandon_holding(queue)
            self._check_next_holding()
            return
        stream = missing.stream if isinstance(missing, MissingBlobs) else Stream.OLD_LEDGER
        self._inventory.forget_epochs(EpochSet.from_range(epochs))
        self.is_complete &= queue is not self._share and queue is not self._scanned
        if queue is self._share and holding not in self._unobtainable:
            self._set_share_epoch(None)
        self._idle_tick_count, self._repair_epoch = 0, self._ledger.state.epoch
        channel = self._channels[stream]
        channel.set_sources(self._list_sources(epochs.start))
        if isinstance(missing, MissingBlobs):
            self._fetch_blobs(channel, epochs.start, missing)
        elif isinstance(missing, MissingState):
            self._fetch_state(channel, missing)
        elif isinstance(missing, MissingEntries):
            self._import = missing.entry_import
            self._store_entries()
        else:
            self._store_batch(channel, missing)

    def _record_progress(self) -> None:
        """A client's timeout restarts with progress on its own request, or on one that precedes its first attempt."""
        if self._queue and self._queue is self._requests:
            self._failed_epochs = {epoch for epoch in self._failed_epochs if epoch not in self._requests[0].epochs}
            self._client_waits = {epoch: self._client_waits[epoch] for epoch in self._failed_epochs}
        self._idle_tick_count = self._share_timeout_count = 0

    def _end_download(self) -> None:
        self.cancel_repair()
        self._check_next_holding()

    def _fetch_blobs(self, channel: Channel, epoch: int, missing: MissingBlobs) -> None:
        digests = deque(dict.fromkeys(missing.digests))
        if self._timed_out_digests:  # Each scan continues at other blobs, so that lost ones cannot hide the rest.
            digests.rotate(self._random.randrange(len(digests)))
        self._unrequested = deque(sorted(digests, key=self._timed_out_digests.__contains__))

        def fetch_next_blob() -> None:
            if self._unrequested:
                self._requested_digests.add(digest := self._unrequested.popleft())
                channel.fetch_blob(epoch, digest, missing.max_bytes, functools.partial(store_blob, digest))

        def store_blob(digest: bytes, blob: bytes) -> None:
            self._outbox.write_values({}, [blob])
            self._record_progress()
            self._requested_digests.remove(digest)
            fetch_next_blob()
            if not self._requested_digests:
                self._end_download()

        for _ in range(PARALLEL_BLOB_COUNT * (HANDOVER_RATE_FACTOR if self._leavers else 1)):
            fetch_next_blob()

    def _fetch_state(self, channel: Channel, missing: MissingState) -> None:
        def store_state(data: bytes | None) -> None:
            if data:
                self._outbox.write_values({f"state/{missing.epoch}": msgspec.Raw(data)})
            download.delete_chunks()
            self._end_download()

        store, epoch = self._replica.store, missing.epoch
        download = StateDownload(self._outbox, store, channel, epoch, store_state, str(epoch))
        download.on_progress = self._record_progress
        download.start(missing.root)

    def _store_entries(self) -> None:
        if (entry_import := self._import) is None:
            return
        while (epochs := entry_import.list_next_epochs()) and (
            result := self._entries.take_entry(epochs[0], entry_import.add_entry)
        ):
            source, batch = result
            self._loss_tick_count *= not self._is_reported_lost()  # A peer other than the witnesses serves it.
            insert_bounded(self._entry_sources, epochs[0], source, MAX_ENTRY_SOURCE_COUNT)
            self._outbox.write_values(batch.values, list(batch.blobs))
            self._record_progress()
        self._entries.request_epochs(epochs, entry_import.max_entry_bytes)
        if not epochs:
            self._end_download()

    def _store_batch(self, channel: Channel, batch: VerifiedBatch) -> None:
        sources = (self._entry_sources.pop(epoch, None) for epoch in batch.invalid_epochs)
        for source in dict.fromkeys(filter(None, sources)):
            channel.exclude_source(source)
        self._outbox.write_values(batch.values)
        self._record_progress()
        self._end_download()
