"""Connects training, the exchange, the operation pool and consensus within the open epochs."""

import functools
import statistics

from loom_mesh.chain.checkpoints import Tip
from loom_mesh.chain.records import BlockContent
from loom_mesh.chain.transition import hash_body
from loom_mesh.consensus.effects import BlockLocked, FetchBlock, SubmitOperation, ViewEntered, WriteVoteLog
from loom_mesh.exchange.effects import BodyDue, DeltaProgress, MergeStarted, SketchPublished, TaskAttested
from loom_mesh.membership.leaver import TrainingEnded
from loom_mesh.node.finalizer import Finalizer
from loom_mesh.node.late_credit import LateCredit
from loom_mesh.node.precomputation import Precomputation
from loom_mesh.node.services import Services
from loom_mesh.node.signing_guard import SigningGuard
from loom_mesh.node.trainer import TaskFinished
from loom_mesh.overlay.bodies import BodyCompleted
from loom_mesh.overlay.peers import PeerRestarted
from loom_mesh.overlay.timers import Timers

SUBMISSION_HOPS = 6  # By then a new body has arrived, which shows what needs no repeat.


class Pipeline:
    def __init__(
        self, services: Services, signing: SigningGuard, finalizer: Finalizer, late_credit: LateCredit
    ) -> None:
        self._services, self._signing, self._finalizer, self._late_credit = services, signing, finalizer, late_credit
        self._exchange, self._membership, self._timers = services.exchange, services.membership, Timers(services.outbox)
        self._due_epochs: set[int] = set()  # This node leads them, and their sketches have started to travel.
        self._precomputation, effects = Precomputation(services.outbox), services.effects
        effects.subscribe(TaskFinished, self._submit_result)
        effects.subscribe(TaskAttested, self._record_attestation)
        effects.subscribe(TrainingEnded, lambda _: services.trainer.stop())
        effects.subscribe(BodyDue, self._handle_body_due)
        effects.subscribe(BlockLocked, lambda effect: self._publish_template(effect.epoch + 1))
        effects.subscribe(FetchBlock, lambda effect: self._exchange.advance_pace(effect.certificate.topic.epoch))
        effects.subscribe(BodyCompleted, self._handle_body)
        effects.subscribe(DeltaProgress, lambda effect: self._handle_delta_progress(effect.epoch))
        effects.subscribe(MergeStarted, lambda merge: services.merge_auditor.retain_inputs(merge.epoch, merge.inputs))
        effects.subscribe(
            SketchPublished, lambda item: services.merge_auditor.retain_sketch(item.epoch, item.group, item.parts)
        )
        effects.subscribe(WriteVoteLog, self._write_vote_log)
        effects.subscribe(ViewEntered, lambda effect: self._membership.handle_view(effect.view))
        effects.subscribe(ViewEntered, lambda effect: self._exchange.handle_view(effect.view))
        effects.subscribe(PeerRestarted, self._exchange.handle_peer_restart)
        effects.subscribe(SubmitOperation, lambda effect: self._membership.submit_operations([effect.operation]))

    def open_epoch(self) -> None:
        if self._services.ledger.is_caught_up:
            delay = SUBMISSION_HOPS * self._services.local.timing.hop_seconds
            self._timers.schedule("submit", delay, self._submit_operations)
        self._timers.schedule("delta", 0, lambda: self._handle_delta_progress(self._services.tip.state.epoch + 1))

    def _submit_result(self, task: TaskFinished) -> None:
        self._membership.record_result(task.epoch, task.group, task.update.change_hash)
        self._late_credit.handle_result()
        self._membership.record_task_duration(task.epoch, task.group, task.seconds)
        self._services.reporter.record_task(task.epoch, task.update if task.is_signable else None)
        if task.is_signable:
            self._exchange.submit_update(task.epoch, task.group, task.update)

    def _record_attestation(self, effect: TaskAttested) -> None:
        self._membership.record_attestation(effect.assignment, effect.collectors)

    def _submit_operations(self) -> None:
        services = self._services
        previous = self._exchange.epochs.get(services.tip.state.epoch - 1)
        attestations = previous.list_attestations() if previous else []
        operations = services.auditor.handle_finalization(services.local, attestations)
        operations += services.merge_auditor.handle_finalization(services.local)
        operations += self._late_credit.select_proofs()
        self._membership.submit_operations(operations + self._exchange.list_evidence())

    def _handle_body_due(self, effect: BodyDue) -> None:
        self._due_epochs = {
            epoch for epoch in (*self._due_epochs, effect.epoch) if epoch > self._services.tip.state.epoch
        }
        self._publish_template(effect.epoch)

    def _handle_body(self, effect: BodyCompleted) -> None:
        self._membership.handle_body(effect.epoch, effect.body)
        if self._finalizer.assembler:
            self._finalizer.assembler.continue_assembly()

    def _handle_delta_progress(self, epoch: int) -> None:
        exchange = self._exchange.epochs.get(epoch)
        self._publish_template(epoch)
        if epoch != self._services.tip.state.epoch + 1:
            return
        if self._finalizer.assembler:
            self._finalizer.assembler.continue_assembly()
        if exchange and exchange.is_delta_ready:
            self._services.consensus.handle_delta_due(statistics.fmean(exchange.list_omitted_outputs({}).values()))

    def _write_vote_log(self, effect: WriteVoteLog) -> None:
        if effect.log.lock_view == 0:
            self._exchange.handle_first_view_lock(effect.log.epoch)
        self._signing.write_vote_log(effect, functools.partial(self._handle_signature, effect.log.epoch))

    def _handle_signature(self, epoch: int) -> None:
        self._timers.schedule("proposed", 0, self._train_on_proposed_block)  # The vote leaves first.
        assembled = self._finalizer.assembler.assembled if self._finalizer.assembler else None
        if assembled:
            self._membership.handle_body(assembled.block.epoch, assembled.body)
        self._publish_template(epoch + 1)

    def _train_on_proposed_block(self) -> None:
        services, assembler = self._services, self._finalizer.assembler
        if assembler and (assembled := assembler.assembled):
            content = BlockContent(assembled.block, assembled.body, assembled.manifest)
            state = services.local.rules.apply_block(services.tip.state, content)
            services.trainer.add_tentative_tip(Tip(state, assembled.checkpoint))
            self._precomputation.prepare_state(services.local, state)

    def _publish_template(self, epoch: int) -> None:
        """The beacon value stays secret until the parent is locked, so that it informs no earlier leader."""
        consensus = self._services.consensus
        instance = consensus.instance
        is_due = instance and instance.log.epoch <= epoch <= instance.log.epoch + instance.is_locked()
        # While the tip's successor is being synced, the next instance would open before the signature may leave.
        is_due = is_due and self._services.ledger.state.epoch == self._services.tip.state.epoch
        if instance and is_due and epoch in self._due_epochs and instance.voter.may_sign_template(epoch):
            consensus.publish_template(epoch, hash_body(self._membership.provide_body(epoch, 0)))
