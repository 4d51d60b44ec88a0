"""Creates the state machines of one node, and holds the tip and the timing that they share."""

import dataclasses
import functools

from msgspec.structs import replace

from loom_mesh.api.loss_baseline import LossSurvey
from loom_mesh.audit.auditor import Auditor
from loom_mesh.audit.merge_auditor import MergeAuditor
from loom_mesh.chain.checkpoints import Tip
from loom_mesh.chain.joins import derive_credential
from loom_mesh.chain.reachability import OUTBOUND_ONLY, PUBLIC
from loom_mesh.chain.records import Certificate, Profile
from loom_mesh.consensus.service import ConsensusService
from loom_mesh.errors import ChainError
from loom_mesh.exchange.service import Exchange
from loom_mesh.learning.interface import count_checkpoint_bytes
from loom_mesh.membership.machine import Membership, WriteMembershipLog
from loom_mesh.membership.registration import Applicant
from loom_mesh.network.interface import Peer
from loom_mesh.node.effect_router import EffectRouter
from loom_mesh.node.environment import Environment, NodeSettings
from loom_mesh.node.membership_store import MembershipStore, read_membership_log
from loom_mesh.node.status_reporter import StatusReporter
from loom_mesh.node.store_writer import StoreWriter
from loom_mesh.node.traffic_log import TrafficLog
from loom_mesh.node.trainer import TaskMeasured, Trainer
from loom_mesh.node.vote_store import VoteStore
from loom_mesh.overlay.effects import Outbox, StorageFailed, WriteValues
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.overlay.peers import PeerRestarted
from loom_mesh.overlay.progress import ProgressMonitor
from loom_mesh.overlay.timing import TimingEstimator
from loom_mesh.storage.archive import Archive
from loom_mesh.sync.catch_up.admission import TicketExchange
from loom_mesh.sync.peers import MAX_RESPONSIVE_PEERS
from loom_mesh.sync.recency.effects import PeerEstimatesReceived
from loom_mesh.sync.recency.fork_detector import ForkDetector
from loom_mesh.sync.recency.poller import Poller
from loom_mesh.sync.recency.skip_comparison import SkipComparison
from loom_mesh.sync.service import SyncService


class Services:
    def __init__(self, settings: NodeSettings, environment: Environment) -> None:
        self.outbox = outbox = Outbox(environment.clock.time)
        self.effects = EffectRouter()
        self.environment = environment = dataclasses.replace(environment, clock=outbox, jobs=outbox)
        rules, learner, transport = environment.rules, environment.learner, environment.transport
        self.settings, self.transport = settings, transport
        self.traffic_log = TrafficLog(outbox, transport.budget)
        self.archive = archive = Archive(rules, environment.store)
        try:
            self.tip, has_weights = archive.read_latest_tip(learner), True
        except ChainError:  # The initial weights of a successor run must be downloaded. These have their size.
            self.tip, has_weights = Tip(rules.create_initial_state(), learner.create_initial_checkpoint()), False
        self.estimator = TimingEstimator(rules.genesis.plan)
        self.progress = ProgressMonitor(outbox, self.estimator.estimate_timing(), self.tip.state.epoch)
        self.local = local = LocalState(rules, settings.key, self.tip.state, self.progress.timing, self.progress)
        self.writer = StoreWriter(environment, lambda error: outbox.emit(StorageFailed(error)))
        self.votes = VoteStore(archive, settings.key.transport_key, self.writer, environment.generate_entropy)
        self.exchange = Exchange(outbox, transport, learner, local, self._is_training)
        self.tickets = TicketExchange(outbox, transport, local, settings.ticket)
        self.sync = SyncService(
            outbox,
            transport,
            local,
            archive,
            learner,
            trusted_checkpoint=self._get_trusted_checkpoint(),
            admission=derive_credential(local.run_id, settings.key, settings.ticket),
            has_weights=has_weights,
            keeps_history=settings.keeps_history,
            checkpoint_bytes=count_checkpoint_bytes(learner, self.tip.checkpoint),
            retired_archives=environment.retired_archives,
        )
        self.sync.weights.mirror = environment.snapshot_mirror
        self.ledger = ledger = self.sync.ledger
        self.forks = ForkDetector(outbox, archive, ledger)
        self.skip_comparison = SkipComparison(outbox)
        self.poller = Poller(outbox, local, ledger, list(map(Peer, transport.list_contacts()[:MAX_RESPONSIVE_PEERS])))
        membership_log = read_membership_log(archive)
        self._membership_store = MembershipStore(self.writer, membership_log)
        applicant = Applicant(settings.name, settings.ticket, self.create_initial_profile())
        self.consensus = ConsensusService(
            outbox, local, transport.list_contacts, transport.get_silent_seconds, self._find_certificate
        )
        self.membership = Membership(outbox, local, self.consensus.broadcast, applicant, membership_log, self._can_vote)
        self.membership.estimate_group_task_seconds = self.exchange.estimate_group_task_seconds
        self.loss_survey = LossSurvey(outbox, archive)
        self.trainer = Trainer(outbox, local, learner, archive, self.is_base_current)
        request_epoch = self.sync.history.request_epoch
        self.auditor = Auditor(outbox, local, learner, archive, request_epoch, self.sync.weights.request_old_snapshot)
        request_entry = functools.partial(request_epoch, needs_delta=False)
        self.merge_auditor = MergeAuditor(
            outbox, transport, local, learner, archive, self.exchange.rank_peers, request_entry
        )
        self.reporter = StatusReporter(
            outbox, local, transport, settings, ledger, self.votes, self.sync.weights, self.writer, archive
        )
        self.reporter.restore_credit_log(membership_log.results)
        self.effects.subscribe(WriteValues, self._write_values)
        self.effects.subscribe(WriteMembershipLog, lambda effect: self._membership_store.write_log(effect.log))
        self.effects.subscribe(StorageFailed, self._handle_storage_error)
        self.effects.subscribe(PeerRestarted, self.consensus.handle_peer_restart)
        self.effects.subscribe(TaskMeasured, self._record_task_duration)
        self.effects.subscribe(PeerEstimatesReceived, self._record_peer_estimates)

    def create_initial_profile(self) -> Profile:
        profile = Profile(PUBLIC if self.settings.advertised_address else OUTBOUND_ONLY)
        if self.local.node_id is not None:
            profile = self.tip.state.accounts[self.local.node_id].profile
            profile = Profile(profile.reachability, profile.uplink_bytes_per_second)
        return replace(profile, lacks_history=self.sync.lacks_ledger_share())

    def update_local_state(self) -> None:
        self.progress.timing = self.estimator.estimate_timing()
        self.local = dataclasses.replace(self.local, state=self.tip.state, timing=self.progress.timing)

    def publish_timing(self) -> None:
        self.update_local_state()
        self.reporter.local = self.local
        for service in (self.trainer, self.consensus, self.poller, self.exchange, self.sync):
            service.update_local_state(self.local)

    def is_voter(self) -> bool:
        """Return whether the registry of the ledger holds this node."""
        state = self.ledger.state
        return state.find_node_id(self.local.key.transport_key) in state.registry

    def is_base_current(self, base_epoch: int) -> bool:
        return self.consensus.instance is not None and self.poller.confirm_base(base_epoch)

    def _is_training(self, epoch: int) -> bool:
        return self.trainer.is_training(epoch) or not self.ledger.is_caught_up

    def _find_certificate(self, epoch: int) -> Certificate | None:
        entry = self.archive.find_entry(epoch) if 0 < epoch <= self.ledger.stored_epoch else None
        return entry.certificate if entry else None

    def _get_trusted_checkpoint(self) -> tuple[int, bytes]:
        ticket = self.settings.ticket
        checkpoint = (ticket.trusted_epoch, ticket.trusted_hash) if ticket else (0, self.local.run_id)
        return max(checkpoint, self.settings.known_checkpoint or checkpoint)

    def _write_values(self, effect: WriteValues) -> None:
        self.writer.write_values(effect.values, effect.blobs, effect.on_synced)

    def _can_vote(self) -> bool:
        """A full disk ends this only once a quorum has finalized an epoch that this node could not open."""
        state, is_left_behind = self.ledger.state, self.ledger.certified_epoch > self.tip.state.epoch + 1
        if self.writer.is_failing and is_left_behind:
            return False
        return state.find_node_id(self.local.key.transport_key) in state.registry

    def _handle_storage_error(self, effect: StorageFailed) -> None:
        self.reporter.record_storage_error(effect.error)

    def _record_task_duration(self, effect: TaskMeasured) -> None:
        self.estimator.record_task(effect.seconds)
        self.publish_timing()

    def _record_peer_estimates(self, effect: PeerEstimatesReceived) -> None:
        self.estimator.record_peer_estimates(effect.epoch_seconds)
        self.publish_timing()
