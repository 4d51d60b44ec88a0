"""The node without I/O: routes messages to the state machines and advances the finalized tip.

The ledger holds verified blocks, and the tip is the latest of them whose weights this node has computed. While the two
are equal, the node runs consensus for the next epoch and a session for each epoch in the pipeline.
"""

import contextlib
import functools
from collections.abc import Callable, Sequence

from loom_mesh.chain.checkpoints import Tip
from loom_mesh.chain.records import Block, Body, Certificate, Equivocation, Kind, LedgerEntry, Operation, Presence
from loom_mesh.consensus.hotstuff import VOTE_KINDS, Consensus, VoteLog
from loom_mesh.consensus.operation_pool import OperationPool
from loom_mesh.gossip.context import NodeContext
from loom_mesh.gossip.distribution import Distributor
from loom_mesh.gossip.epoch_session import EpochSession
from loom_mesh.gossip.parts import StageResult, merge_parts
from loom_mesh.gossip.timing import Timers
from loom_mesh.learning.interface import Update
from loom_mesh.network.interface import Peer
from loom_mesh.network.messages import (
    BlobReply,
    BlobRequest,
    Contribution,
    Keepalive,
    Offer,
    Part,
    Poll,
    PollReply,
    Proposal,
    Submission,
    decode_message,
)
from loom_mesh.node.assembler import BlockAssembler
from loom_mesh.node.auditor import Auditor
from loom_mesh.node.environment import Environment, JobQueue, NodeSettings
from loom_mesh.node.membership import build_registration, select_submissions
from loom_mesh.node.resync import Resync
from loom_mesh.node.status import NodeStatus
from loom_mesh.node.status_reporter import StatusReporter
from loom_mesh.node.trainer import Trainer
from loom_mesh.node.vote_store import VoteStore
from loom_mesh.storage.archive import Archive
from loom_mesh.storage.interface import StorageError
from loom_mesh.sync.fetcher import BlobFetcher
from loom_mesh.sync.ledger import CONFIRMATION_COUNT, Ledger
from loom_mesh.sync.server import SyncServer

MAX_EARLY_MESSAGES_PER_PEER = 16
# Shares of the epoch latency.
TICK_INTERVAL = 0.125
MAX_TICK_DELAY = 0.5  # A longer gap between ticks means that the process was paused.
MAX_CERTIFICATE_AGE = 0.75  # After this time, a commit certificate no longer shows that its epoch is recent.
POLL_INTERVAL = 0.25
SUBMISSION_DELAY = 0.15

EpochMessage = Certificate | Contribution | Proposal | Offer


class NodeCore:
    def __init__(self, settings: NodeSettings, environment: Environment) -> None:
        self.settings, self.environment = settings, environment
        rules, clock = environment.rules, environment.clock
        self.archive = Archive(rules, environment.store)
        self.tip = self.archive.read_latest_tip(environment.learner)
        context = NodeContext(
            rules, settings.key, self.tip.state, clock, environment.transport, environment.record_event
        )
        self.context = context
        self._timers = Timers(clock)
        self._votes = VoteStore(self.archive, settings.key.transport_key)
        self.ledger = Ledger(
            context, self.archive, settings.ticket, settings.bootstrap_peers, self._votes.inspect_entry
        )
        self._fetcher = BlobFetcher(context, environment.store, self.ledger.select_peer)
        self._server = SyncServer(context, self.archive)
        self._resync = Resync(context, environment, self.archive, self.ledger, self._fetcher, self._handle_snapshot)
        self._distributor = Distributor(context)
        self._pool = OperationPool(rules)
        self._trainer = Trainer(context, environment, self.archive, self._is_base_current, self._submit_update)
        self._auditor = Auditor(context, environment, self.archive)
        self._reporter = StatusReporter(context, settings, self.ledger, self._votes)
        self._sessions: dict[int, EpochSession] = {}
        self._early_messages: dict[int, list[EpochMessage]] = {}
        self._equivocations: dict[int, Equivocation] = {}
        self._consensus: Consensus | None = None
        self._assembler: BlockAssembler | None = None
        self._is_finalizing = False
        self._tick_time = self._finalization_time = self._poll_time = clock.time()
        self._certificate_time: float | None = None  # When the tip was last known to be the mesh's latest epoch.

    def start(self) -> None:
        self._tick_time = self._finalization_time = self.context.clock.time()
        self._trainer.add_tip(self.tip)
        self._start_next_epoch()
        self._poll_peers()
        self._handle_tick()

    def leave(self) -> None:
        self._trainer.stop()
        self._auditor.stop()
        context = self.context
        if context.node_id in context.state.registry and self._consensus:
            presence = Presence(context.node_id, context.state.epoch, self.settings.advertised_address, True, b"")
            context.send_message([context.state.next_leader], Submission(context.sign_operation(presence)))

    def find_transport_keys(self, key_prefix: bytes) -> list[bytes]:
        state = self.ledger.state
        return [state.accounts[node_id].identity.transport_key for node_id in state.find_node_ids(key_prefix)]

    def get_status(self) -> NodeStatus:
        is_training = self._trainer.is_training(self.tip.state.assignments[-1].epoch)
        idle_seconds = self.context.clock.time() - self._finalization_time
        return self._reporter.build_status(self._consensus, is_training, idle_seconds, self._distributor.payload_bytes)

    def handle_message(self, peer: Peer, payload: bytes) -> None:
        state = self.context.state
        sender = state.find_node_id(peer.transport_key)
        if peer.transport_key == self.context.key.transport_key or (
            sender in state.banned and sender not in state.registry
        ):
            return
        match message := decode_message(payload):
            case None | Keepalive():
                pass
            case Poll():
                self._answer_poll(peer, message)
            case PollReply():
                self._handle_poll_reply(peer, message)
            case BlobRequest():
                self._server.answer_blob_request(peer, message)
            case BlobReply():
                self._fetcher.handle_reply(peer, message)
            case Submission():
                self._pool.add_operation(peer.transport_key, message.operation)
            case _ if sender is None:
                pass
            case Certificate() | Contribution() | Proposal() | Offer():
                self._route_message(sender, message)
            case _:
                self._distributor.handle_message(sender, message)

    # ExchangeHost

    def start_merge(self, group: int, inputs: Sequence[Part], on_done: Callable[[StageResult], None]) -> None:
        context, item, start_time = self.context, inputs[0].item, self.context.clock.time()

        def handle_result(result: StageResult) -> None:
            seconds = context.clock.time() - start_time
            context.record_event(
                "merged", epoch=item.epoch, stage=item.stage + 1, seconds=seconds, input_count=len(inputs)
            )
            on_done(result)

        job = functools.partial(merge_parts, self.environment.learner, context.plan, group, inputs)
        self.environment.jobs.submit_job(JobQueue.MERGING, job, handle_result)

    def is_training(self, epoch: int) -> bool:
        return self._trainer.is_training(epoch) or not self.ledger.is_caught_up

    def handle_delta_progress(self, epoch: int) -> None:
        if epoch != self.tip.state.epoch + 1:
            self.propose_successor()
            return
        consensus, session = self._consensus, self._sessions.get(epoch)
        if self._assembler:
            self._assembler.continue_assembly()
        if consensus and session and session.exchange.is_delta_ready:
            consensus.start_proposing()

    # ConsensusHost

    def write_vote_log(self, log: VoteLog) -> bool:
        return self._votes.may_sign(log.epoch) and self._try_write(lambda: self._votes.write_log(log))

    def report_equivocation(self, evidence: Equivocation) -> None:
        self._equivocations[evidence.node_id] = evidence

    def propose_successor(self) -> None:
        consensus, session = self._consensus, self._sessions.get(self.tip.state.epoch + 2)
        if not (consensus and consensus.log.lock and self._assembler and session and session.exchange.is_delta_ready):
            return

        def send_proposal(block: Block) -> None:
            if proposal := consensus.sign_successor(block):
                session.relay_early_proposal(proposal)

        if session.assignment.leader == self.context.node_id:
            self._assembler.build_successor(consensus.log.lock.digest, session, send_proposal)

    def handle_commit(self, certificate: Certificate) -> None:
        self._await_block(certificate, self.context.clock.time())

    # Routing

    def _route_message(self, sender: int, message: EpochMessage) -> None:
        match message:
            case Proposal():
                epoch, is_consensus = message.block.epoch, True
            case Offer():
                epoch, is_consensus = message.item.epoch, False
            case _:
                epoch, is_consensus = message.topic.epoch, message.topic.kind in VOTE_KINDS
        lead = epoch - self.tip.state.epoch - (1 if is_consensus else self.context.config.pipeline_depth)
        if lead == 1 and isinstance(message, Proposal) and message.view == 0 and epoch in self._sessions:
            self._sessions[epoch].relay_early_proposal(message)
            return
        if lead > 0:
            self._defer_message(sender, message, lead)
            return
        consensus = self._consensus if is_consensus and lead == 0 else None
        session = None if is_consensus else self._sessions.get(epoch)
        match message:
            case Offer():
                self._distributor.handle_message(sender, message)
            case Proposal() if consensus:
                consensus.handle_proposal(message)
            case Contribution() if handler := consensus or session:
                handler.handle_contribution(sender, message)
            case Certificate() if consensus:
                consensus.handle_certificate(message)
            case Certificate() if session and message.topic.kind == Kind.ATTEST:
                session.exchange.handle_attestation(message)

    def _defer_message(self, sender: int, message: EpochMessage, lead: int) -> None:
        """Keep a message that needs `lead` more finalized epochs, and ask for them unless they arrive soon."""
        messages = self._early_messages.setdefault(sender, [])
        if lead <= 2 and len(messages) < MAX_EARLY_MESSAGES_PER_PEER:
            messages.append(message)
        if self._consensus and (lead > 1 or not self._is_finalizing):
            poll = functools.partial(self._send_poll, self.context.get_peer(sender))
            self._timers.schedule("behind", 8 * self.context.timing.hop_seconds, poll)

    # Polling

    def _handle_tick(self) -> None:
        now, latency = self.context.clock.time(), self.context.timing.latency_seconds
        self._detect_pause()
        self._tick_time = now
        self._timers.schedule("tick", TICK_INTERVAL * latency, self._handle_tick)
        # Nothing is flooded to an unregistered node, so it always polls.
        is_registered = self.context.node_id in self.tip.state.assignments[0].registry
        is_overdue = now - self._finalization_time > 1.5 * latency / self.context.config.pipeline_depth
        is_finished = self.tip.state.epoch == self.context.config.final_epoch
        is_due = now - self._poll_time >= POLL_INTERVAL * latency and not is_finished
        if not self.ledger.is_caught_up or (is_due and (is_overdue or not is_registered)):
            self._poll_peers()

    def _detect_pause(self) -> None:
        now = self.context.clock.time()
        if now - self._tick_time > MAX_TICK_DELAY * self.context.timing.latency_seconds:
            self._tick_time = now
            self.ledger.request_confirmations()

    def _is_base_current(self, base_epoch: int) -> bool:
        """P4: a task needs recent evidence that the mesh has not moved on. Peers alone may be cut off as well."""
        self._detect_pause()
        if not (self._consensus and self.ledger.is_caught_up) or self._certificate_time is None:
            return False
        max_age = MAX_CERTIFICATE_AGE * self.context.timing.latency_seconds / (1 + self.tip.state.epoch - base_epoch)
        return self.context.clock.time() - self._certificate_time <= max_age

    def _poll_peers(self) -> None:
        was_caught_up = self.ledger.is_caught_up
        # While entries arrive, each reply prompts the next poll; more polls would fetch the same entries again.
        is_receiving = self.ledger.reported_epoch > self.ledger.state.epoch + 1
        for _ in range(1 if was_caught_up or is_receiving else CONFIRMATION_COUNT + 1):
            self._send_poll(self.ledger.select_peer())
        if self.ledger.is_caught_up and not was_caught_up:
            self._handle_caught_up()

    def _send_poll(self, peer: Peer | None) -> None:
        self._poll_time = self.context.clock.time()
        if consensus := self._consensus:
            self.ledger.send_poll(peer, consensus.log.view, consensus.has_proposal(), consensus.log.lock_view)
        else:
            self.ledger.send_poll(peer)

    def _answer_poll(self, peer: Peer, poll: Poll) -> None:
        consensus = self._consensus if poll.latest_epoch == self.tip.state.epoch else None
        messages = consensus.list_missing_messages(poll) if consensus else []
        self._server.answer_poll(peer, poll, self.ledger.state.epoch, messages)

    def _handle_poll_reply(self, peer: Peer, reply: PollReply) -> None:
        was_caught_up = self.ledger.is_caught_up
        if self.ledger.handle_reply(peer, reply, self._get_certified_epoch()):
            self._close_consensus()
            if len(reply.entries) > 1:
                self.context.transport.start_window()
            self._send_poll(self.ledger.select_peer())
            self._apply_stored_entry()
        elif self.ledger.is_caught_up and not was_caught_up:
            self._handle_caught_up()
        elif reply.latest_epoch > self.ledger.state.epoch + 1 and not reply.entries:
            self._timers.schedule(
                "behind", 2 * self.context.timing.hop_seconds, lambda: self._send_poll(self.ledger.select_peer())
            )

    def _get_certified_epoch(self) -> int:
        """Return the latest epoch whose commit certificate this node has verified."""
        return max(self.ledger.state.epoch, self.tip.state.epoch + self._is_finalizing)

    def _handle_caught_up(self) -> None:
        self.context.record_event("caught_up", epoch=self.ledger.state.epoch)
        self._enable_signing()
        if self._get_certified_epoch() == 0:
            self._certificate_time = self.context.clock.time()
        if self._consensus:
            self._consensus.resume_voting()
            self._trainer.start_next_task()
        self._apply_stored_entry()

    def _enable_signing(self) -> None:
        state = self.ledger.state
        has_account = state.find_node_id(self.context.key.transport_key) is not None
        self._try_write(lambda: self._votes.handle_caught_up(self._get_certified_epoch(), has_account))

    # Finalization

    def _try_write(self, write: Callable[[], None]) -> bool:
        try:
            write()
        except StorageError as error:
            self.context.report_storage_error(error)
            return False
        return True

    def _close_consensus(self) -> None:
        if self._consensus:
            self._consensus.close()
            self._consensus = None

    def _apply_stored_entry(self) -> None:
        is_behind = self.ledger.state.epoch > self.tip.state.epoch
        if is_behind and self._resync.continue_download() and self._assembler and not self._is_finalizing:
            entry = self.archive.read_entry(self.tip.state.epoch + 1)
            self._assembler.add_entry(entry)
            self._await_block(entry.certificate, None)

    def _await_block(self, certificate: Certificate, arrival_time: float | None) -> None:
        if self._assembler and not self._is_finalizing:
            self._is_finalizing = True
            finalize = functools.partial(self._finalize_block, self._assembler, certificate, arrival_time)
            self._assembler.fetch_certified_block(certificate, finalize)

    def _finalize_block(
        self, assembler: BlockAssembler, certificate: Certificate, arrival_time: float | None, block: Block | None
    ) -> None:
        if (assembled := assembler.assembled) is None:
            return
        entry = LedgerEntry(assembled.block, certificate, assembled.body, assembled.manifest)
        if self.ledger.state.epoch < entry.block.epoch and not self._try_write(lambda: self.ledger.append_entry(entry)):
            retry = functools.partial(self._finalize_block, assembler, certificate, arrival_time, block)
            self._timers.schedule("storage", self.context.timing.latency_seconds / 2, retry)
            return
        is_latest = self.ledger.state.epoch == entry.block.epoch
        state = self.ledger.state if is_latest else self.context.rules.apply_entry(self.tip.state, entry)
        session = self._sessions.get(state.epoch)
        self._certificate_time = arrival_time if is_latest else None
        if session and arrival_time is not None and is_latest and not state.incomplete_streak:
            self.context.timing.record_latency(self.context.clock.time() - session.start_time)
        tip = Tip(state, assembled.checkpoint)
        interval = self.context.config.snapshot_interval_epochs
        if state.epoch % interval == 0 and self.ledger.state.epoch - state.epoch < 2 * interval:
            self.environment.jobs.submit_job(JobQueue.SNAPSHOT, lambda: self._write_snapshot(tip), lambda _: None)
        self._advance_tip(tip, certificate.topic.index)

    def _write_snapshot(self, tip: Tip) -> None:
        with contextlib.suppress(StorageError):  # A snapshot can be recomputed from the deltas.
            self.archive.write_snapshot(self.environment.learner, tip)

    def _handle_snapshot(self, tip: Tip | None) -> None:
        if tip and tip.state.epoch > self.tip.state.epoch:
            self._certificate_time = None
            self._advance_tip(tip, self.archive.read_entry(tip.state.epoch).certificate.topic.index)
        else:
            self._apply_stored_entry()

    def _advance_tip(self, tip: Tip, view: int) -> None:
        context, transport, epoch = self.context, self.context.transport, tip.state.epoch
        self.tip = tip
        context.set_state(tip.state)
        context.storage_error = None
        self._finalization_time = context.clock.time()
        context.record_event(
            "finalized",
            epoch=epoch,
            hash=tip.state.block_hash.hex(),
            view=view,
            is_live=self._certificate_time is not None,
            sent_bytes=transport.sent_bytes,
            received_bytes=transport.received_bytes,
            payload_bytes=self._distributor.payload_bytes,
        )
        transport.start_window()
        self._server.start_window()
        self._timers.cancel("behind")
        self._close_consensus()
        for old_epoch in [old_epoch for old_epoch in self._sessions if old_epoch < epoch - 1]:
            self._sessions.pop(old_epoch).close()
        if epoch in self._sessions:
            self._sessions[epoch].end_exchange()
        self._distributor.handle_finalization(epoch)
        self._trainer.add_tip(tip)
        self._reporter.handle_finalization()
        self._start_next_epoch()

    def _start_next_epoch(self) -> None:
        context, state = self.context, self.tip.state
        if self._assembler:
            self._assembler.close()
        self._assembler, self._is_finalizing = None, False
        if state.epoch == context.config.final_epoch:
            self._trainer.stop()
            self._auditor.stop()
            return
        is_latest = self.ledger.state.epoch == state.epoch
        if is_latest:
            self._open_sessions()
        session = self._sessions.get(state.epoch + 1)
        self._assembler = BlockAssembler(context, self.environment, self.tip, session, self._fetcher)
        if not is_latest:
            self._early_messages.clear()
            self._apply_stored_entry()
            return
        if session:
            session.exchange.start_deadlines()
        if self.ledger.is_caught_up:
            self._enable_signing()
        self._consensus = Consensus(context, self._votes.get_log(state.epoch + 1), self._assembler, self)
        if self.ledger.is_caught_up:
            self._trainer.start_next_task()
            # By then the newest body has usually arrived, and shows which earlier submissions need no repeat.
            self._timers.schedule("submit", SUBMISSION_DELAY * context.timing.latency_seconds, self._submit_operations)
            self._resync.backfill_history()
        self._timers.schedule("early", 0, self._route_early_messages)

    def _route_early_messages(self) -> None:
        session = self._sessions.get(self.tip.state.epoch + 1)
        if self._consensus and session and session.early_proposal:
            self._consensus.handle_proposal(session.early_proposal, is_forwarded=True)
        early_messages, self._early_messages = self._early_messages, {}
        for sender, messages in early_messages.items():
            for message in messages:
                self._route_message(sender, message)
        self.handle_delta_progress(self.tip.state.epoch + 1)

    def _list_pending_operations(self) -> Body:
        sessions = [session for epoch, session in self._sessions.items() if epoch > self.tip.state.epoch]
        return tuple(operation for session in sessions for operation in session.body)

    def _open_sessions(self) -> None:
        context, state, node_id = self.context, self.tip.state, self.context.node_id
        for assignment in state.assignments:
            epoch = assignment.epoch
            if node_id is None or epoch in self._sessions or epoch > (context.config.final_epoch or epoch):
                continue
            session = self._sessions[epoch] = EpochSession(context, node_id, assignment, self._distributor, self)
            if assignment.leader == node_id and (
                body := self._pool.select_body(state, self._list_pending_operations())
            ):
                session.publish_body(body)
        if state.next_leader != node_id:
            self._pool.clear()

    def _submit_operations(self) -> None:
        context, state = self.context, self.tip.state
        previous = self._sessions.get(state.epoch - 1)
        self._equivocations = {node: item for node, item in self._equivocations.items() if node not in state.banned}
        operations: list[Operation] = [
            *build_registration(context, self.settings),
            *self._auditor.handle_finalization(previous.list_training_attestations() if previous else []),
            *self._equivocations.values(),
        ]
        for session in filter(None, (previous, self._sessions.get(state.epoch))):
            operations += session.list_operations()
        for operation in select_submissions(context, operations, self._list_pending_operations()):
            context.send_message([state.next_leader], Submission(operation))
            if state.next_leader == context.node_id:
                self._pool.add_operation(context.key.transport_key, operation)

    def _submit_update(self, epoch: int, group: int, update: Update) -> None:
        self._reporter.record_task(epoch)
        if epoch in self._sessions:
            self._sessions[epoch].submit_update(group, update)
