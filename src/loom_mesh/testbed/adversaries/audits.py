"""Behaviors of slow and lying verifiers."""

from collections.abc import Iterator

from loom_mesh.chain.audit_records import AuditCase
from loom_mesh.chain.records import (
    COMMITMENT_BYTES,
    Certificate,
    Equivocation,
    FalseResult,
    Kind,
    Mismatch,
    Operation,
    Verdict,
)
from loom_mesh.network.interface import Peer
from loom_mesh.network.messages import Contribution, Message
from loom_mesh.node.environment import JobQueue
from loom_mesh.testbed.adversaries.behavior import Behavior, OperationSender


class StallAudits(Behavior):
    """Never finishes an audit."""

    blocked_queue = JobQueue.AUDIT


class ApproveEveryUpdate(OperationSender, StallAudits):
    """Calls every audited update valid without replaying it."""

    verdict_is_valid = True

    def create_operations(self, node_id: int) -> Iterator[Operation]:
        for case in self.context.state.audits.pending:
            if node_id in case.auditors:
                mismatch = None if self.verdict_is_valid else self._frame_update(case)
                yield self.context.sign_operation(Verdict(node_id, case.epoch, case.role, mismatch, b""))

    def _frame_update(self, case: AuditCase) -> Mismatch:
        """Name the real task and commitment, so that a jury of liars could ban the signers."""
        merged = self.core.archive.read_state(case.epoch).recent[-1]
        return Mismatch(
            case.epoch, merged.assignment.task_id, merged.commitments[case.group] or bytes(COMMITMENT_BYTES)
        )


class AccuseFalsely(ApproveEveryUpdate):
    """Calls every audited update invalid, and presents honest nodes' signatures on other topics as evidence."""

    verdict_is_valid = False

    def initialize_state(self) -> None:
        self._last_votes: dict[int, Contribution] = {}
        self._attestation: Certificate | None = None
        self._evidence: list[Operation] = []

    def accept_inbound(self, peer: Peer, message: Message) -> bool:
        sender = self.context.state.find_node_id(peer.transport_key)
        if isinstance(message, Certificate) and message.topic.kind == Kind.ATTEST:
            self._attestation = message
        elif isinstance(message, Contribution) and message.level == 0 and message.digest and sender is not None:
            previous, self._last_votes[sender] = self._last_votes.get(sender, message), message
            digests = (previous.digest, message.digest)
            signatures = (previous.aggregate.signature, message.aggregate.signature)
            self._evidence = [Equivocation(sender, message.topic, digests, signatures)]
            if self._attestation:
                self._evidence.append(FalseResult(sender, digests[1], signatures[1], self._attestation))
        return True

    def create_operations(self, node_id: int) -> Iterator[Operation]:
        yield from super().create_operations(node_id)
        yield from self._evidence
