"""The state machine of catch-up: connects the ledger, the weights, the history and the server to the resolver."""

import dataclasses
import itertools
from collections.abc import Iterator, Mapping, Sequence

from loom_mesh.audit.summaries import summarize_predecessor
from loom_mesh.learning.interface import Learner
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.chunks import Chunk, ChunkKey, ChunkRequest, ChunkStatus
from loom_mesh.network.interface import Peer, Priority, Transport
from loom_mesh.network.messages import ChunkMessage, CustodyMessage, CustodyQuery, RetiredRunMessage
from loom_mesh.overlay.effects import Outbox
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.overlay.progress import Progress
from loom_mesh.overlay.reply_order import ReplyOrder
from loom_mesh.overlay.resolver import Resolver
from loom_mesh.overlay.timers import Timers
from loom_mesh.storage.archive import Archive
from loom_mesh.stored_runs.interface import RunReader
from loom_mesh.sync.catch_up.backpressure import Backpressure
from loom_mesh.sync.catch_up.ledger import Ledger
from loom_mesh.sync.catch_up.server import MAX_URGENT_LAG_EPOCHS, MAX_VOTER_LAG_EPOCHS, SyncServer
from loom_mesh.sync.catch_up.snapshot_repair import SnapshotRepair
from loom_mesh.sync.catch_up.weights import WeightSync
from loom_mesh.sync.downloads import Channel
from loom_mesh.sync.fetcher import BlobFetcher
from loom_mesh.sync.founder_dictionary import FounderDictionary
from loom_mesh.sync.history.custody import Custody
from loom_mesh.sync.history.custody_server import CustodyServer
from loom_mesh.sync.history.handover import Handover
from loom_mesh.sync.history.inventory import EpochSet, Inventory
from loom_mesh.sync.history.live_replica import LiveReplica
from loom_mesh.sync.history.repair import History
from loom_mesh.sync.history.replicas import Holder
from loom_mesh.sync.history.retired_run import CurrentRun, RetiredEpochs, RetiredRun
from loom_mesh.sync.history.server import HistoryServer
from loom_mesh.sync.peers import insert_bounded
from loom_mesh.sync.recent_servers import RecentServers
from loom_mesh.sync.server_roles import count_relayed_operation_bytes, find_busy_nodes, has_many_servers
from loom_mesh.sync.sources import MAX_APPLICANT_COUNT, SourceSelector
from loom_mesh.sync.streams import HISTORY_STREAMS, Stream

DOWNLOAD_TIMEOUT_EPOCHS = 16
DOWNLOAD_TIMEOUT_RENEWALS = 4  # In a pause, servers get new bytes only from renewals.
BACKGROUND_RATE_SHARE = 0.5  # The exchange pre-empts these transfers, so shorter timeouts would discard many.
ENTRY_SIZE_RATIO = 3  # The bound on an entry, from which its timeout follows, over a typical entry.
MAX_QUERY_DELAY_EPOCHS = 0.5  # Among many servers. No block resets the backoff of a node that lacks the latest one.
REQUERY_EPOCHS = 2  # Servers repeat their offers to a long download in every epoch.


class SyncService:
    def __init__(
        self,
        outbox: Outbox,
        transport: Transport,
        local: LocalState,
        archive: Archive,
        learner: Learner,
        *,
        trusted_checkpoint: tuple[int, bytes],
        admission: bytes,
        has_weights: bool,
        keeps_history: bool,
        checkpoint_bytes: int,
        retired_archives: Mapping[bytes, RunReader],
    ) -> None:
        self._transport, self._local, self._timers = transport, local, Timers(outbox)
        self._outbox, self._layout, self._checkpoint_bytes = outbox, archive.layout, checkpoint_bytes
        self._sources = SourceSelector(transport, local.key.transport_key, local.plan.uplink_bytes_per_second)
        self._window_index, self._window_epoch = transport.budget.window_index, local.state.epoch
        self._mesh_epoch = local.state.epoch
        self._served_epoch = -1
        self._history_epoch = -1  # Of the ledger, at the latest tick of the history.
        self._channels, reply_order = {}, ReplyOrder()
        for stream in Stream:
            account = TrafficAccount.SYNC if stream in HISTORY_STREAMS else TrafficAccount.RESYNC
            resolver = Resolver(outbox, transport, account, Peer, local.timing, self._count_reserved_bytes)
            resolver.reply_order = reply_order
            self._channels[stream] = Channel(resolver, stream)
        self._recent_servers = RecentServers(outbox)
        for stream in (Stream.ENTRY, Stream.DELTA):
            self._channels[stream].resolver.on_reply = self._record_reply
        self._channels[Stream.STATE].decompress_blob = FounderDictionary(local.rules.genesis).decompress_chunk
        tip_epoch = local.state.epoch if has_weights else -1
        self.ledger = Ledger(outbox, local, archive, self._channels, trusted_checkpoint, tip_epoch)
        self.fetcher = BlobFetcher(outbox, self._channels[Stream.DELTA], local.state.epoch)
        snapshots = self._channels[Stream.SNAPSHOT]
        self.weights = WeightSync(outbox, archive, learner, self.ledger, self.fetcher, snapshots, checkpoint_bytes)
        replica = LiveReplica(archive)
        holder = Holder(local.run_id, local.key.public_key, local.key.transport_key, admission)
        budget, inventory = transport.budget, Inventory(outbox, replica)
        self.history = History(outbox, holder, replica, self.ledger, inventory, self._channels, keeps_history)
        self._history_server = HistoryServer(outbox, transport, replica, local, sends_pieces=False)
        self._custody = None if keeps_history else Custody(outbox, local, holder, archive, inventory)
        self._custody_server = CustodyServer(outbox, budget, self.ledger, inventory, self.history)
        self._handover = Handover(outbox, budget, local, holder, replica, self.ledger, inventory, self._list_successors)
        self._snapshot_repair = SnapshotRepair(outbox, archive, learner)
        self.backpressure = Backpressure(outbox, archive.layout)
        self.server = SyncServer(outbox, transport, archive, local.state)
        self._current_run = CurrentRun(
            outbox,
            transport,
            local,
            holder,
            archive,
            self.ledger,
            self._list_successors,
            retired_archives,
            keeps_history,
        )
        predecessor = archive.rules.genesis.predecessor
        self._retired_run = (
            RetiredRun(self._current_run, 0, summarize_predecessor(predecessor)) if predecessor else None
        )

    def start(self) -> None:
        self._update_sources()
        self.weights.resume_download()
        self._handle_tick()

    def update_local_state(self, local: LocalState) -> None:
        self._local = self._current_run.local = local
        for handover in self._list_handovers():
            handover.local = local

    def start_handover(self) -> None:
        """This node is about to leave, so it deletes nothing more, and no peer may count it as a holder."""
        self._custody, self._custody_server.is_leaving = None, True
        self._handover.start()
        for run in self._iterate_retired_runs():
            run.start_handover()

    def prepare_exit(self) -> None:
        """The departure has ended, and no handover waits. A retired run has gained no epoch meanwhile."""
        self._handover.prepare_exit()

    def explain_handover_wait(self) -> str | None:
        """Return why this node must not leave yet."""
        return next((item.wait_reason for item in self._list_handovers() if item.wait_reason), None)

    def lacks_ledger_share(self) -> bool:
        """The entries of a retired run cannot be recomputed either."""
        return self.history.lacks_ledger_share() or any(
            run.lacks_ledger_share() for run in self._iterate_retired_runs()
        )

    def lacks_history(self) -> bool:
        return not (self.history.is_complete and all(run.is_complete for run in self._iterate_retired_runs()))

    def find_retired_epochs(self, run_id: bytes) -> RetiredEpochs | None:
        return next((run.epochs for run in self._iterate_retired_runs() if run.run_id == run_id), None)

    def handle_finalization(self, local: LocalState) -> None:
        self._local = self._current_run.local = local
        for handover in self._list_handovers():
            handover.handle_finalization(local)
        self.ledger.tip_epoch = self.fetcher.tip_epoch = local.state.epoch
        self._recent_servers.declare_peers(local.state, self.ledger.state.epoch)
        self._update_budget()
        if local.state.epoch == self.ledger.state.epoch:
            self._handle_tick()

    def set_neighbors(self, neighbors: Sequence[Peer]) -> None:
        self._sources.neighbors = [peer.transport_key for peer in neighbors]

    def record_applicant(self, peer: bytes) -> None:
        """`peer` has proved its admission, and has sent a poll."""
        insert_bounded(self._sources.applicants, peer, None, MAX_APPLICANT_COUNT)

    def handle_claim(self, peer: bytes, claimed_epoch: int) -> None:
        """`peer` has answered a poll with `claimed_epoch`."""
        self.ledger.detect_stall()
        if claimed_epoch >= max(self.ledger.reported_epoch, self.ledger.state.epoch):
            self._sources.claimants.appendleft(peer)
        self._continue_ledger_download()

    def continue_download(self) -> bool:
        """Return whether the ledger holds the epoch after the tip, and its delta should be applied."""
        self._update_budget()
        return self.ledger.stored_epoch > self.ledger.tip_epoch and self.weights.continue_download()

    def handle_message(self, sender: bytes, message: ChunkMessage, is_admitted: bool) -> None:
        """`is_admitted`: the sender has an account or a ticket."""
        key = message.key
        if key.stream not in self._channels:
            return
        if isinstance(message, Chunk) and key.stream in HISTORY_STREAMS and is_admitted:
            self._history_server.record_chunk(message)
            if self._custody and key.stream == Stream.CUSTODY:
                self._custody.handle_proof(sender, message)
        if isinstance(message, Chunk | ChunkStatus):
            self._channels[Stream(key.stream)].resolver.handle_message(sender, message)
        elif is_admitted and isinstance(message, ChunkRequest) and key.stream in HISTORY_STREAMS:
            self._history_server.handle_request(sender, message)
        elif is_admitted and isinstance(message, ChunkRequest):
            backlog_seconds = (
                self._transport.get_queued_bytes(Priority.GOSSIP) / self._transport.uplink_bytes_per_second
            )
            self.backpressure.record_chunk_request(self._local, sender, message, backlog_seconds)
            is_held = self.server.handle_request(sender, message)
            if not is_held and key.stream == Stream.BLOCK and self.ledger.is_caught_up:
                self.history.request_entry_for_peer(key.index)  # The sender cannot know its replicas.
            if not is_held and key.stream == Stream.SNAPSHOT and self._is_registry_frozen():
                self._snapshot_repair.check_snapshot(key.index, self.ledger.tip_epoch, self._local.timing.epoch_seconds)

    def handle_custody_message(self, sender: bytes, message: CustodyMessage) -> None:
        """The sender has an account or a ticket."""
        epochs = EpochSet.from_message(message, self.ledger.state.epoch)
        self._handover.handle_message(sender, message)
        if self._custody and message.is_leaving:
            self._custody.handle_leaver(sender, epochs)
        if isinstance(message, CustodyQuery):
            self._custody_server.handle_query(sender, message)
        elif not message.is_leaving:
            self.history.handle_report(sender, epochs)
            if self._custody:
                self._custody.handle_report(sender, epochs)

    def handle_retired_message(self, sender: bytes, envelope: RetiredRunMessage) -> None:
        """The sender has an account or a ticket."""
        for run in itertools.islice(self._iterate_retired_runs(), envelope.index, envelope.index + 1):
            run.handle_message(sender, envelope.message)

    def _iterate_retired_runs(self) -> Iterator[RetiredRun]:
        run = self._retired_run
        while run:
            yield run
            run = run.earlier_run

    def _list_handovers(self) -> list[Handover]:
        return [self._handover, *(run.epochs.handover for run in self._iterate_retired_runs() if run.epochs)]

    def _is_registry_frozen(self) -> bool:
        """In a finished or halted run, no block registers a newcomer or removes a stopped node."""
        return self.ledger.state.is_finished or self._local.progress.get_state() == Progress.PAUSED

    def _list_successors(self) -> list[bytes]:
        requesters = self._history_server.requesters if self._is_registry_frozen() else ()
        return list(dict.fromkeys([*self._sources.list_successors(self.ledger.state), *requesters]))

    def _may_repair(self) -> bool:
        """Verified history needs no confirmed tip, which the last few nodes of a run could not give.

        While the chain grows, the weights go first: repair would take the bytes with which their download outruns it.
        """
        ledger = self.ledger
        if self._is_registry_frozen():
            return ledger.estimate_latest_epoch() <= ledger.state.epoch
        return ledger.is_caught_up and ledger.state.epoch - ledger.tip_epoch <= MAX_VOTER_LAG_EPOCHS

    def _record_reply(self, server: bytes) -> None:
        if has_many_servers(self.ledger.state):
            self._recent_servers.record_reply(server, self.ledger.state.epoch)
            self._recent_servers.declare_peers(self._local.state, self.ledger.state.epoch)

    def _count_reserved_bytes(self, key: ChunkKey) -> int:
        return self._history_server.count_reserved_bytes(key) if key.stream in HISTORY_STREAMS else 0

    def _handle_tick(self) -> None:
        timing, progress = self._local.timing, self._local.progress
        self._timers.cancel("tick")
        self._timers.schedule(
            "tick",
            min(progress.overdue_seconds, self._local.plan.nominal_epoch_seconds),
            self._handle_tick,
        )
        is_near = self.ledger.estimate_latest_epoch() - self.ledger.tip_epoch <= MAX_URGENT_LAG_EPOCHS
        retired_channels = (item for run in self._iterate_retired_runs() for item in run.channels.items())
        for stream, channel in (*self._channels.items(), *retired_channels):
            is_background = stream in (Stream.SNAPSHOT, *HISTORY_STREAMS) or (stream == Stream.DELTA and not is_near)
            factor = BACKGROUND_RATE_SHARE if is_background else ENTRY_SIZE_RATIO if stream == Stream.ENTRY else 1
            rate = factor * self._local.plan.uplink_bytes_per_second
            channel.resolver.query_interval_seconds = REQUERY_EPOCHS * timing.epoch_seconds * is_background
            if has_many_servers(self.ledger.state) and stream in (Stream.ENTRY, Stream.DELTA) and is_near:
                channel.resolver.max_query_delay_seconds = MAX_QUERY_DELAY_EPOCHS * timing.epoch_seconds
            channel.resolver.timing = dataclasses.replace(timing, uplink_bytes_per_second=rate)
            channel.expire_exclusions(self._outbox.time(), self._get_timeout_seconds())
        if (
            progress.get_state() in (Progress.PAUSED, Progress.BEHIND)
            and self._local.node_id in self.ledger.state.registry
        ):
            # In a pause, no block resets the backoff, and the quorum may need this node.
            for stream in (Stream.ENTRY, Stream.DELTA, Stream.SNAPSHOT):
                self._channels[stream].resolver.reset_backoff(stream)
        self._start_server_window()
        self.weights.check_progress(self._get_timeout_seconds())
        self._continue_ledger_download()
        self._continue_history()

    def _start_server_window(self) -> None:
        """The server treats a second window of one epoch as overdue, so none starts while the epoch is on time."""
        state, local = self.ledger.state, self._local
        if state.epoch != self._served_epoch or local.progress.is_ledger_overdue():
            self._served_epoch = state.epoch
            is_current = state.epoch == local.state.epoch  # Otherwise this node has no role.
            busy_nodes = find_busy_nodes(state, local.plan.uplink_bytes_per_second) if is_current else ()
            self.server.is_busy = local.node_id in busy_nodes
            self.server.unmeasured_bytes = count_relayed_operation_bytes(local) if is_current else 0
            self.server.start_window(state, local.timing.epoch_seconds, self._checkpoint_bytes)

    def _continue_history(self) -> None:
        """Repair advances with the chain, or with the renewals of a pause."""
        state = self.ledger.state
        if state.epoch == self._history_epoch and not self._is_registry_frozen():
            return
        self._history_epoch = state.epoch
        is_handover = self._handover.is_started or self.history.has_leavers()
        is_awaited = is_handover or self.history.has_requests() or self._is_registry_frozen()
        self._history_server.uses_only_spare_bytes = has_many_servers(state) and not is_awaited
        self._history_server.start_window(self._local.timing.epoch_seconds, is_handover)
        for run in self._iterate_retired_runs():
            run.start_window()
        if self._may_repair():
            self.history.responsive_peers = list(self._sources.claimants) if self._is_registry_frozen() else []
            self.history.handle_tick(sources := self._sources.list_members(state))
            if self._custody:
                self._custody.handle_tick(state, sources)
            for run in self._iterate_retired_runs():
                run.continue_repair(sources, self.history.responsive_peers)

    def _update_sources(self) -> None:
        ledger, state = self.ledger, self.ledger.state
        is_stale = ledger.estimate_latest_epoch() > state.epoch + self._layout.segment_epochs
        is_bulk = self._local.node_id not in state.registry or self.weights.snapshot_epoch is not None
        voting_epoch = ledger.estimate_latest_epoch() - MAX_VOTER_LAG_EPOCHS
        is_bulk = (is_bulk or ledger.tip_epoch < voting_epoch) and not self.weights.has_timed_out()
        if state.epoch < voting_epoch:
            sources = self._sources.list_ledger_sources(state, is_stale)
        else:
            sources = self._sources.list_sources(state, is_stale, is_bulk)
        if is_stale or not ledger.has_trusted_epoch():
            sources = self._sources.drop_silent_sources(sources)
        sources = self._recent_servers.sort_sources(sources)
        for stream in (Stream.ENTRY,) if ledger.is_caught_up else (Stream.ENTRY, Stream.BLOCK, Stream.STATE):
            self._channels[stream].set_sources(sources)
        sources = self._recent_servers.sort_sources(self._sources.list_sources(state, is_stale, is_bulk))
        if not ledger.estimate_latest_epoch():  # The node that has created a successor need not be a founder.
            sources = [*self._sources.applicants, *sources]
        for stream in (Stream.DELTA, Stream.SNAPSHOT):
            self._channels[stream].set_sources(sources)

    def _continue_ledger_download(self) -> None:
        self._update_sources()
        if not self._may_repair():
            self.history.cancel_repair()
        self.ledger.continue_download(self.weights.predict_snapshot_epoch(), self._get_timeout_seconds())
        self._update_budget()

    def _update_budget(self) -> None:
        ledger, budget = self.ledger, self._transport.budget
        epoch = max(ledger.certified_epoch, ledger.trusted_epoch, ledger.reported_epoch)
        if self._window_index != budget.window_index:  # A window starts with a commit certificate.
            self._window_index, self._window_epoch = budget.window_index, ledger.certified_epoch
        budget.lag_epoch_count = max(0, epoch - self._window_epoch - 1)
        if epoch > self._mesh_epoch:  # The servers have new budgets.
            for stream in (Stream.ENTRY, Stream.BLOCK, Stream.STATE, Stream.DELTA):
                self._channels[stream].resolver.reset_backoff(stream)
        self._mesh_epoch = epoch

    def _get_timeout_seconds(self) -> float:
        local = self._local
        renewal_seconds = local.plan.nominal_epoch_seconds
        return max(DOWNLOAD_TIMEOUT_EPOCHS * local.timing.epoch_seconds, DOWNLOAD_TIMEOUT_RENEWALS * renewal_seconds)
