"""Keeps the epochs of a run that this one continues, with the same replicas, repair and handover as its own.

The current registry holds them. Each retired run has its own state machines, whose messages travel in an envelope.
"""

import dataclasses
import functools
from collections.abc import Callable, Mapping

from msgspec.structs import replace

from loom_mesh.chain.state import ChainState
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.chunks import Chunk, ChunkKey, ChunkRequest, ChunkStatus
from loom_mesh.network.interface import Peer, Priority, Transport
from loom_mesh.network.messages import CustodyQuery, CustodyReport, HistoryMessage, PieceMessage, RetiredRunMessage
from loom_mesh.overlay.chunk_server import ChunkServer
from loom_mesh.overlay.effects import CancelMessages, Effect, JobQueue, Outbox, RecordEvent, SendMessage, WriteValues
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.overlay.resolver import Resolver
from loom_mesh.storage.archive import Archive
from loom_mesh.storage.retired_store import RetiredStore, get_retired_key
from loom_mesh.stored_runs.interface import RunLink, RunReader, get_store
from loom_mesh.sync.catch_up.ledger import Ledger
from loom_mesh.sync.downloads import Channel
from loom_mesh.sync.history.custody_server import CustodyServer, send_affordable_messages
from loom_mesh.sync.history.handover import Handover
from loom_mesh.sync.history.inventory import EpochSet, Inventory
from loom_mesh.sync.history.linked_replica import LinkedReplica
from loom_mesh.sync.history.pieces import PieceChannel, PieceKey, count_piece_bytes
from loom_mesh.sync.history.repair import History
from loom_mesh.sync.history.replicas import Holder
from loom_mesh.sync.history.retired_replica import RetiredReplica
from loom_mesh.sync.history.run_summary import (
    SUMMARY_KEY,
    SUMMARY_STREAM,
    OpenedRun,
    SummaryDownload,
    create_summary,
    open_summary,
    read_summary,
    split_summary,
)
from loom_mesh.sync.history.server import HistoryServer
from loom_mesh.sync.streams import Stream

SUMMARY_TIMEOUT_TICKS = 8  # Without progress for this long, another peer is asked for the root.
SUMMARY_ATTEMPT_COUNT = 3  # After so many, the run counts as unobtainable.
SUMMARY_RETRY_TICKS = 64  # Between later attempts.


@dataclasses.dataclass
class CurrentRun:
    """What the retired runs need of the node's own. Its owner keeps `local` current."""

    outbox: Outbox
    transport: Transport
    local: LocalState
    holder: Holder
    archive: Archive
    ledger: Ledger
    list_successors: Callable[[], list[bytes]]
    original_runs: Mapping[bytes, RunReader]  # The node's own stores of them, by run id.
    keeps_history: bool


def _encode_piece_key(message: HistoryMessage) -> HistoryMessage | PieceMessage:
    if isinstance(message, ChunkRequest | ChunkStatus | Chunk) and isinstance(key := message.key, PieceKey):
        return PieceMessage(key.piece_index, replace(message, key=ChunkKey(key.stream, key.index, key.digest)))
    return message


def _decode_piece_key(message: HistoryMessage | PieceMessage) -> HistoryMessage:
    if not isinstance(message, PieceMessage):
        return message
    key = message.message.key
    return replace(message.message, key=PieceKey(key.stream, key.index, key.digest, message.piece_index))


class _RetiredOutbox(Outbox):
    """Separates the messages, records and events of one retired run from those of the others."""

    def __init__(self, outbox: Outbox, index: int, run_id: bytes) -> None:
        super().__init__(outbox.time)
        self._outbox, self._index, self._run_id = outbox, index, run_id

    def emit(self, effect: Effect) -> None:
        match effect:
            case SendMessage(message=message, tag=tag) if isinstance(message, HistoryMessage):
                envelope = RetiredRunMessage(self._index, _encode_piece_key(message))
                effect = dataclasses.replace(effect, message=envelope, tag=tag and (self._run_id, tag))
            case CancelMessages(tag):
                effect = CancelMessages((self._run_id, tag))
            case WriteValues(values):
                values = {get_retired_key(self._run_id, key): value for key, value in values.items()}
                effect = dataclasses.replace(effect, values=values)
            case RecordEvent(name, fields):
                effect = RecordEvent(f"retired_{name}", {"run_id": self._run_id.hex(), **fields})
        self._outbox.emit(effect)


class _RetiredLedger:
    """A `LedgerView` with the last epoch of the retired run, and the members of the current one."""

    def __init__(self, ledger: Ledger, last_epoch: int, history_peaks: tuple[bytes, ...]) -> None:
        self._ledger, self.first_epoch, self._history_peaks = ledger, last_epoch, history_peaks
        self._cache: tuple[ChainState, ChainState] | None = None

    @property
    def state(self) -> ChainState:
        current = self._ledger.state
        if self._cache is None or self._cache[0] is not current:
            state = replace(current, epoch=self.first_epoch, history_peaks=self._history_peaks, is_finished=True)
            self._cache = current, state.inherit_caches(current)
        return self._cache[1]


class RetiredEpochs:
    """The state machines of a retired run whose summary is verified."""

    def __init__(
        self,
        current: CurrentRun,
        outbox: Outbox,
        replica: RetiredReplica,
        ledger: _RetiredLedger,
        channels: Mapping[Stream, Channel],
    ) -> None:
        holder, budget, inventory = current.holder, current.transport.budget, Inventory(outbox, replica)
        self.replica, self.ledger = replica, ledger
        self.history = History(outbox, holder, replica, ledger, inventory, channels, current.keeps_history)
        self.server = HistoryServer(outbox, current.transport, replica, current.local, sends_pieces=True)
        self.custody_server = CustodyServer(outbox, budget, ledger, inventory, self.history)
        self.handover = Handover(
            outbox, budget, current.local, holder, replica, ledger, inventory, current.list_successors
        )


class RetiredRun:
    def __init__(self, current: CurrentRun, index: int, predecessor: RunLink) -> None:
        """`index` is 0 for the direct predecessor."""
        self._current, self._index, self._predecessor, self.run_id = current, index, predecessor, predecessor.run_id
        self._outbox = outbox = _RetiredOutbox(current.outbox, index, self.run_id)
        transport, account, original = current.transport, TrafficAccount.SYNC, current.original_runs.get(self.run_id)
        stores = {run_id: get_store(reader) for run_id, reader in current.original_runs.items()}
        self._store = RetiredStore(self.run_id, current.archive.store, stores, predecessor.encoded_late_proofs)
        self.channels: dict[Stream, PieceChannel] = {}
        for stream in (SUMMARY_STREAM, Stream.OLD_LEDGER, Stream.HISTORY):
            resolver = Resolver(outbox, transport, account, Peer, current.local.timing, self._count_reserved_bytes)
            self.channels[stream] = PieceChannel(resolver, stream, count_piece_bytes(current.local.plan))
        self._summary_chunks: dict[ChunkKey, bytes] = {}
        self._summary_server = ChunkServer(
            outbox, transport, account, Peer, lambda _, key: self._summary_chunks.get(key), lambda _: Priority.BULK
        )
        self._download = SummaryDownload(self.channels[SUMMARY_STREAM], predecessor, self._verify_download)
        self._has_started_download = self._is_verifying = self._is_leaving = False
        self._was_unobtainable = False  # Later attempts, which any peer can prompt, delay no registration.
        self.epochs: RetiredEpochs | None = None
        self.earlier_run: RetiredRun | None = None
        if not self._open_run(read_summary(self._store)) and original:
            self._store_summary(create_summary(original, predecessor) or b"")

    @property
    def is_complete(self) -> bool:
        """Nothing that this node must hold, and that a peer is known to have had, is missing."""
        if self.epochs:
            return self.epochs.history.is_complete
        return self._download.idle_tick_count >= SUMMARY_ATTEMPT_COUNT * SUMMARY_TIMEOUT_TICKS

    def lacks_ledger_share(self) -> bool:
        return self.epochs.history.lacks_ledger_share() if self.epochs else not self._was_unobtainable

    def start_handover(self) -> None:
        self._is_leaving = True
        self._download.cancel()
        if self.epochs:
            self.epochs.custody_server.is_leaving = True
            self.epochs.handover.start()

    def start_window(self) -> None:
        local = self._current.local
        self._summary_server.max_peer_bytes = 2 * max(local.plan.history_peer_bytes, local.plan.chunk_bytes)
        self._summary_server.start_window()
        if epochs := self.epochs:
            epochs.server.start_window(local.timing.epoch_seconds, self._is_leaving or epochs.history.has_leavers())

    def continue_repair(self, sources: list[bytes], responsive_peers: list[bytes]) -> None:
        """Call about once per epoch while the ledger is current."""
        if self.epochs:
            for channel in self.channels.values():
                channel.handle_tick()
            self.epochs.history.responsive_peers = responsive_peers
            self.epochs.history.handle_tick(sources)
        elif not (self._is_leaving or self._is_verifying):
            channel, idle_count = self.channels[SUMMARY_STREAM], self._download.idle_tick_count
            channel.set_sources([*responsive_peers, *sources])
            channel.resolver.reset_backoff(SUMMARY_STREAM)
            if self.is_complete and idle_count % SUMMARY_RETRY_TICKS >= SUMMARY_TIMEOUT_TICKS:
                self._download.cancel()
            elif idle_count % SUMMARY_TIMEOUT_TICKS == 0 and (idle_count or not self._has_started_download):
                self._download.start()
            self._download.idle_tick_count, self._has_started_download = idle_count + 1, True
            self._was_unobtainable |= self.is_complete

    def handle_message(self, sender: bytes, content: HistoryMessage | PieceMessage) -> None:
        """The sender has an account or a ticket."""
        epochs, message = self.epochs, _decode_piece_key(content)
        match message:
            case Chunk(key) | ChunkStatus(key) if key.stream in self.channels:
                if epochs and isinstance(message, Chunk):
                    epochs.server.record_chunk(message)
                self.channels[Stream(key.stream)].resolver.handle_message(sender, message)
            case ChunkRequest(key) if key.stream == SUMMARY_STREAM:
                self._summary_server.handle_request(sender, message)
            case ChunkRequest(key) if epochs and key.stream in self.channels:
                epochs.server.handle_request(sender, message)
            case CustodyQuery() if epochs:
                epochs.handover.handle_message(sender, message)
                epochs.custody_server.handle_query(sender, message)
            case CustodyQuery():  # Its sender has the summary.
                report = CustodyReport(self._is_leaving, (), ())
                send_affordable_messages(self._outbox, self._current.transport.budget, {sender: report})
                if self.is_complete:
                    self._download.idle_tick_count, self._has_started_download = 0, False
            case CustodyReport() if epochs:
                epochs.handover.handle_message(sender, message)
                if not message.is_leaving:
                    epochs.history.handle_report(sender, EpochSet.from_message(message, self._predecessor.epoch))

    def _count_reserved_bytes(self, key: ChunkKey) -> int:
        return self.epochs.server.count_reserved_bytes(key) if self.epochs else 0

    def _verify_download(self, summary: bytes) -> None:
        def handle_result(run: OpenedRun | None) -> None:
            self._is_verifying = False
            if self._is_leaving:
                return
            if run:
                self._store_summary(summary)
            else:
                self._download.reject_result()

        self._is_verifying = True
        job = functools.partial(self._open_summary, summary)
        self._outbox.submit_job(JobQueue.SNAPSHOT, job, handle_result)

    def _store_summary(self, summary: bytes) -> None:
        if self._open_run(summary):
            self._outbox.write_values({SUMMARY_KEY: summary})

    def _open_summary(self, summary: bytes) -> OpenedRun | None:
        return open_summary(summary, self._predecessor, self._store, self._current.local.rules.scheme)

    def _open_run(self, summary: bytes) -> bool:
        """Return whether `summary` is valid."""
        if (run := self._open_summary(summary)) is None:
            return False
        current, end, header = self._current, self._predecessor, run.reader.header
        replica_type = RetiredReplica if header.has_state_roots else LinkedReplica
        replica = replica_type(run.reader, self._store, end, current.archive.layout)
        ledger = _RetiredLedger(current.ledger, end.epoch, run.history_peaks)
        self.epochs = RetiredEpochs(current, self._outbox, replica, ledger, self.channels)
        self._summary_chunks = split_summary(summary)
        if header.predecessor:
            self.earlier_run = RetiredRun(current, self._index + 1, header.predecessor)
        return True
