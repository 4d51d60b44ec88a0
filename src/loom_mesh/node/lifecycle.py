"""Takes the components through the node's life: its start, each finalized and each opened epoch, and its departure.

While the tip equals the ledger, the node runs consensus for the next epoch, and the exchange for the whole pipeline.
"""

from loom_mesh.chain.checkpoints import Tip
from loom_mesh.chain.records import Certificate
from loom_mesh.membership.leaver import DepartureEnded
from loom_mesh.node.finalizer import Finalizer
from loom_mesh.node.late_credit import LateCredit
from loom_mesh.node.later_commits import LaterCommitReceived, LaterCommits
from loom_mesh.node.network_upkeep import NetworkUpkeep
from loom_mesh.node.pipeline import Pipeline
from loom_mesh.node.registrar import Registrar
from loom_mesh.node.services import Services
from loom_mesh.node.signing_guard import SigningGuard
from loom_mesh.overlay.effects import StorageFailed
from loom_mesh.overlay.peers import PeerRestarted
from loom_mesh.overlay.timers import Timers
from loom_mesh.sync.catch_up.ledger import LedgerAdvanced
from loom_mesh.sync.catch_up.weights import SnapshotLoaded
from loom_mesh.sync.history.handover import HandoverChanged, IntentReported, VotingEnded
from loom_mesh.sync.recency.effects import TipConfirmed

MAX_TICK_SECONDS = 20


class Lifecycle:
    def __init__(
        self, services: Services, signing: SigningGuard, registrar: Registrar, late_credit: LateCredit
    ) -> None:
        self._services, self._signing, self._registrar, self._late_credit = services, signing, registrar, late_credit
        self._timers, self._later_commits = Timers(services.outbox), LaterCommits()
        self._network = NetworkUpkeep(services, self._may_lack_later_block)
        self.finalizer = Finalizer(services, self._network, self._advance_tip)
        self._pipeline = Pipeline(services, signing, self.finalizer, late_credit)
        self._was_live = False  # The tip was finalized by a certificate that arrived on time.
        self.is_leaving = False
        services.effects.subscribe(LedgerAdvanced, self._handle_entries)
        services.effects.subscribe(LaterCommitReceived, self._later_commits.record_commit)
        services.effects.subscribe(SnapshotLoaded, self._handle_snapshot)
        services.effects.subscribe(TipConfirmed, self._handle_confirmation)
        services.effects.subscribe(HandoverChanged, self._continue_departure)
        services.effects.subscribe(DepartureEnded, self._continue_departure)
        services.effects.subscribe(IntentReported, self._record_peer_intent)
        services.effects.subscribe(PeerRestarted, self._forget_peer_intent)
        services.effects.subscribe(StorageFailed, lambda _: services.transport.offer_relay())
        services.effects.subscribe(VotingEnded, lambda _: services.votes.stop_signing())

    def start(self) -> None:
        services, tip = self._services, self._services.tip
        self._signing.clock_jumps.start()
        services.sync.start()
        if epoch := tip.state.epoch:
            services.consensus.handle_finalization(services.local, services.archive.read_entry(epoch).certificate)
            if not services.is_voter():  # Its previous process may have ended during this check.
                self._registrar.check_training_data(tip)
        if services.ledger.tip_epoch >= 0:
            services.trainer.add_tip(services.local, tip)
            self._open_next_epoch()
        services.poller.start(is_first_start=not services.votes.has_votes(), get_log_epoch=services.votes.get_log_epoch)
        self._handle_tick()

    def start_departure(self) -> None:
        self._services.auditor.stop()
        self.is_leaving = True
        self._services.sync.start_handover()

    def cancel_jobs(self) -> None:
        self._services.trainer.stop()
        self._services.auditor.stop()

    def _record_peer_intent(self, effect: IntentReported) -> None:
        self._services.membership.record_peer_intent(effect.peer, effect.is_leaving)

    def _forget_peer_intent(self, effect: PeerRestarted) -> None:
        self._services.membership.record_peer_intent(effect.peer.transport_key, is_leaving=False)

    def _continue_departure(self, _: HandoverChanged | DepartureEnded) -> None:
        if reason := self._services.sync.explain_handover_wait():
            self._services.outbox.record_event("handover_waiting", reason=reason)
        elif self._services.membership.has_left:
            self._services.sync.prepare_exit()
        else:
            self._services.membership.leave_mesh()

    def _handle_tick(self) -> None:
        """Do what must continue while no epoch is finalized."""
        services = self._services
        epoch_seconds = services.local.timing.epoch_seconds
        self._timers.schedule("tick", min(epoch_seconds / 2, MAX_TICK_SECONDS), self._handle_tick)
        services.publish_timing()
        self._network.handle_tick(self.finalizer.is_finalizing, epoch_seconds)
        self.finalizer.handle_tick()

    def _handle_confirmation(self, effect: TipConfirmed) -> None:
        self._registrar.submit_registration(self._services.ledger.state)
        self._signing.handle_confirmed_ledger()
        self._services.trainer.start_next_task()
        self._services.membership.send_claims()  # A node that was not caught up at its latest block has sent none.
        self._services.exchange.handle_confirmation(effect.is_paused)

    def _handle_entries(self, _: LedgerAdvanced) -> None:
        if self._services.ledger.state.epoch != self._services.tip.state.epoch:
            self._services.consensus.close_epoch()
            self._registrar.handle_downloaded_entries()
            self.finalizer.apply_stored_entries()

    def _handle_snapshot(self, effect: SnapshotLoaded) -> None:
        services, tip = self._services, effect.tip
        if tip.state.epoch > services.tip.state.epoch:
            services.sync.history.handle_snapshot()
            self._registrar.check_training_data(tip)
            self._advance_tip(tip, services.archive.read_entry(tip.state.epoch).certificate, is_live=False)
        elif services.ledger.tip_epoch < 0:
            services.tip = tip
            services.sync.handle_finalization(services.local)
            services.trainer.add_tip(services.local, tip)
            self._open_next_epoch()
        else:
            self.finalizer.apply_stored_entries()

    def _may_lack_later_block(self, epoch: int) -> bool:
        """After a suspension, several certificates wait in the socket's buffer, and the first looks on time."""
        was_suspended = self._signing.clock_jumps.jump_seconds >= self._services.local.timing.epoch_seconds / 2
        return was_suspended or self._later_commits.has_commit_after(epoch)

    def _advance_tip(self, tip: Tip, certificate: Certificate, is_live: bool) -> None:
        services = self._services
        is_live &= not self._may_lack_later_block(tip.state.epoch)
        self._signing.clock_jumps.jump_seconds = 0.0
        if is_live and self._was_live:
            services.estimator.record_epoch(services.progress.count_idle_seconds(), certificate.topic.index > 0)
        services.poller.close_epoch()
        services.tip, self._was_live = tip, is_live
        services.progress.record_finalization(tip.state.epoch)
        services.update_local_state()
        local = services.local
        services.outbox.record_event(
            "finalized",
            epoch=tip.state.epoch,
            hash=tip.state.block_hash.hex(),
            view=certificate.topic.index,
            is_live=is_live,
            sent_bytes=services.transport.sent_bytes,
            received_bytes=services.transport.received_bytes,
            payload_bytes=services.exchange.payload_bytes,
        )
        self._later_commits.handle_finalization(tip.state)
        self._network.handle_finalization(is_live)
        services.membership.handle_finalization(local, certificate.topic.index)
        services.tickets.local = local
        services.sync.handle_finalization(local)
        services.consensus.handle_finalization(local, certificate)
        services.poller.handle_finalization(local)
        services.exchange.handle_finalization(local)
        services.trainer.add_tip(local, tip)
        services.reporter.handle_finalization(local, is_live)
        self._open_next_epoch()

    def _open_next_epoch(self) -> None:
        services, state = self._services, self._services.tip.state
        self.finalizer.close_epoch()
        if state.is_finished:
            services.trainer.stop(keeps_finalized_task=True)
            services.auditor.stop()
            self._late_credit.handle_finished_run(self._was_live)
            return
        if services.ledger.state.epoch != state.epoch:
            self.finalizer.open_epoch()
            self.finalizer.apply_stored_entries()
            return
        services.exchange.open_epochs()
        self.finalizer.open_epoch()
        services.consensus.open_epoch(services.votes.get_log(state.epoch + 1))
        if instance := services.consensus.instance:
            min_commit_time = services.sync.backpressure.open_epoch(services.local)
            instance.pacemaker.min_commit_time = max(instance.pacemaker.min_commit_time, min_commit_time)
        self._network.open_epoch()
        if services.ledger.is_caught_up:
            self._signing.handle_confirmed_ledger()
            services.trainer.start_next_task()
            self._registrar.submit_registration(state)
            services.membership.start_epoch()
        self._pipeline.open_epoch()
