"""Applies a block's operations to the registry, the credit periods, the audit cases and the steering schedule.

A body is published before its parent block is final, so an operation that is invalid or no longer applies is skipped.
"""

from collections import Counter
from collections.abc import Iterable

from msgspec.structs import replace

from loom_mesh.chain.absence import WITNESS_COUNT
from loom_mesh.chain.audit_cases import JURY_SIZE, is_refuted_by_alarm, list_false_accusers, record_verdict
from loom_mesh.chain.bitmaps import decode_mask, select_members
from loom_mesh.chain.credit import apply_receipt, find_period, split_commitments
from loom_mesh.chain.evidence import verify_false_result
from loom_mesh.chain.genesis import Genesis
from loom_mesh.chain.open_credit import add_period_commitments
from loom_mesh.chain.pace import append_declaration
from loom_mesh.chain.records import (
    Absence,
    AdoptWeights,
    Attendance,
    Authority,
    Change,
    ChangeTraining,
    Departure,
    Equivocation,
    FalseResult,
    Forgery,
    Join,
    Kind,
    Lateness,
    LateProof,
    Operation,
    PaceDeclaration,
    Presence,
    Receipt,
    RemoveKey,
    RevokeInvitation,
    Steering,
    TaskDeclaration,
    Upgrade,
    Verdict,
)
from loom_mesh.chain.registry import RegistryEditor
from loom_mesh.chain.result_proofs import add_attested_commitment, remove_proved_tasks
from loom_mesh.chain.signing import bind_task, build_operation_message
from loom_mesh.chain.state import ChainState, CreditPeriod
from loom_mesh.chain.steering import (
    change_controls,
    explain_refusal,
    has_same_signers,
    is_due,
    rotate_keys,
    schedule_change,
)
from loom_mesh.chain.task_sizes import apply_lateness
from loom_mesh.crypto.signatures import FailureCounter, SignatureScheme

# A block's further operations of a kind are skipped unverified, which bounds the time to apply it.
MAX_OPERATION_COUNTS: dict[type[Operation], int] = {
    Join: 128,  # 4,000 nodes with four-minute epochs lose 80 in each.
    Presence: 256,
    Departure: 4,
    Attendance: 3,
    Absence: 2 * WITNESS_COUNT,
    Receipt: 16,
    LateProof: 128,
    Equivocation: 4,
    FalseResult: 16,
    Verdict: JURY_SIZE,
    Forgery: 2,
    Steering: 1,
    PaceDeclaration: 1,
    TaskDeclaration: 1,
    Lateness: 8,
}


class StateEditor:
    """A mutable copy of the parts of a state that operations change."""

    def __init__(self, genesis: Genesis, scheme: SignatureScheme, state: ChainState) -> None:
        self._state, self._scheme = state, FailureCounter(scheme)
        self._registry = RegistryEditor(genesis, self._scheme, state)
        self._verifier = self._registry.verifier
        self._audits = state.audits
        self._operation_counts: Counter[type[Operation]] = Counter()

    @property
    def credit_periods(self) -> tuple[CreditPeriod, ...]:
        return self._state.credit_periods

    def apply_body(self, operations: Iterable[Operation]) -> None:
        """Invalid operations count towards the limit of their kind too.

        No honest leader selects an invalid signature, so the first one exhausts that limit.
        """
        for operation in operations:
            kind, failure_count = type(operation), self._scheme.failure_count
            if not self.apply_operation(operation):
                is_forged = self._scheme.failure_count > failure_count
                self._operation_counts[kind] += MAX_OPERATION_COUNTS[kind] if is_forged else 1

    def apply_operation(self, operation: Operation) -> bool:
        """Return whether `operation` is within the limit of its kind, is valid, and changed the state."""
        kind = type(operation)
        is_applied = self._operation_counts[kind] < MAX_OPERATION_COUNTS[kind] and self._dispatch_operation(operation)
        self._operation_counts[kind] += is_applied
        return is_applied

    def list_nodes_with_misses(self, min_count: int) -> list[int]:
        return self._registry.absences.list_nodes_with_misses(min_count)

    def build_state(self, leader: int | None) -> ChainState:
        """Activate the changes that are due, and return the edited state. The default block has no `leader`."""
        pending, authority = [], self._state.authority
        for steering in self._state.pending_steering:
            if is_activated := is_due(self._state, steering):
                self._activate_change(steering.change)
            if not is_activated or isinstance(steering.change, Upgrade):  # Audits can still defer an upgrade.
                pending.append(steering)
        if not has_same_signers(authority, self._state.authority):
            pending.clear()  # Only the retired keys have signed them.
        self._registry.ban_nodes(list_false_accusers(self._audits), "false_accusation")
        state = replace(self._state, audits=self._audits, pending_steering=tuple(pending))
        return self._registry.build_state(state, leader)

    def apply_late_proof(self, proof: LateProof) -> bool:
        if (result := remove_proved_tasks(self._state, proof)) is None:
            return False
        self._state, task_counts = result
        for key_hash, task_count in task_counts.items():
            self._registry.add_key_credit(key_hash, task_count)
        return True

    def build_credit_state(self) -> ChainState:
        """Return the state with the effects of `apply_late_proof` alone."""
        return self._registry.copy_credit(self._state)

    def _dispatch_operation(self, operation: Operation) -> bool:
        match operation:
            case Join():
                return self._registry.apply_join(operation)
            case Presence():
                return self._registry.apply_presence(operation)
            case Departure():
                return self._registry.apply_departure(operation)
            case Attendance():
                return self._registry.absences.apply_attendance(operation)
            case Absence():
                return self._registry.absences.apply_absence(operation)
            case Receipt():
                return self._apply_receipt(operation)
            case LateProof():
                return self.apply_late_proof(operation)
            case Equivocation():
                return self._apply_equivocation(operation)
            case FalseResult():
                return self._apply_false_result(operation)
            case Verdict():
                return self._apply_verdict(operation)
            case Forgery():
                return self._apply_forgery(operation)
            case Steering():
                return self._apply_steering(operation)
            case PaceDeclaration():
                self._state = replace(self._state, pace_declarations=append_declaration(self._state, operation))
                return True
            case Lateness():
                if feedback := apply_lateness(self._verifier, self._state, operation):
                    self._state = replace(self._state, task_feedback=feedback)
                return feedback is not None
            case TaskDeclaration():
                return True  # Its effect depends on the whole block; see `advance_task_feedback`.

    def _activate_change(self, change: Change) -> None:
        match change:
            case ChangeTraining():
                self._state = replace(self._state, controls=change_controls(self._state.controls, change))
            case AdoptWeights():
                epoch = self._state.assignments[-1].epoch + 1
                self._state = replace(
                    self._state, controls=replace(self._state.controls, adoption=change, adoption_epoch=epoch)
                )
            case RemoveKey():
                self._registry.ban_key(change.key_hash)
            case RevokeInvitation():
                self._registry.revoke_invitation(change.invitation_id, change.expiry_epoch)
            case Authority():
                self._state = replace(self._state, authority=rotate_keys(self._state.authority, change))
            case Upgrade():
                self._state = replace(self._state, upgrade=change)

    def _apply_steering(self, steering: Steering) -> bool:
        if explain_refusal(self._verifier.run_id, self._verifier.scheme, self._state, steering):
            return False
        self._state = schedule_change(self._state, steering)
        return True

    def _apply_receipt(self, receipt: Receipt) -> bool:
        periods = self._state.credit_periods
        period = find_period(periods, receipt.group, receipt.last_epoch)
        if period is None or period.claim_epoch > self._state.epoch:
            return False
        if (updated := apply_receipt(self._verifier, period, receipt)) is None:
            return False
        self._state = replace(
            self._state, credit_periods=tuple(updated if item is period else item for item in periods)
        )
        if not period.key:
            self._state = add_period_commitments(self._state, period, split_commitments(period, receipt))
        for node_id, previous_mask, mask in zip(period.members, period.credited, updated.credited, strict=True):
            if mask != previous_mask:
                self._registry.add_credit(node_id, select_members(mask ^ previous_mask, period.epochs))
        return True

    def _apply_equivocation(self, evidence: Equivocation) -> bool:
        return (
            evidence.topic.kind in (Kind.PROPOSE, Kind.PREPARE, Kind.COMMIT)
            and self._registry.can_ban(evidence.node_id, "equivocation")
            and evidence.digests[0] != evidence.digests[1]
            and all(
                self._verifier.verify_vote([evidence.node_id], evidence.topic, digest, signature)
                for digest, signature in zip(evidence.digests, evidence.signatures, strict=True)
            )
            and self._registry.ban_nodes([evidence.node_id], "equivocation")
        )

    def _apply_false_result(self, evidence: FalseResult) -> bool:
        return (
            self._registry.can_ban(evidence.node_id, "false_result")
            and verify_false_result(self._verifier, self._state, evidence)
            and self._registry.ban_nodes([evidence.node_id], "false_result")
        )

    def _apply_verdict(self, verdict: Verdict) -> bool:
        audits = record_verdict(self._audits, verdict, self._state.epoch)
        message = build_operation_message(self._verifier.run_id, verdict)
        if audits is None or not self._verifier.verify_message([verdict.node_id], message, verdict.signature):
            return False
        self._audits = audits
        self._registry.absences.cancel_misses(verdict.node_id)
        return True

    def _apply_forgery(self, evidence: Forgery) -> bool:
        if state := add_attested_commitment(self._verifier, self._state, evidence):
            self._state = state
            return True
        attestation, mask = evidence.attestation, decode_mask(evidence.attestation.aggregate.signers)
        return any(
            is_refuted_by_alarm(evidence, case)
            and self._verifier.verify_certificate(bind_task(attestation, case.mismatches[0].task_id), case.members, 1)
            and self._registry.ban_nodes(select_members(mask, case.members), "forgery")
            for case in self._audits.alarms
        )
