"""Applies a block's operations to the registry, the credit ledger and the audit cases.

A body is published before its parent block is final, so an operation that is invalid or no longer applies is skipped.
"""

from collections import Counter
from collections.abc import Iterable

from msgspec.structs import replace

from loom_mesh.chain.assignment import count_required_leaders
from loom_mesh.chain.audit_cases import JURY_SIZE, record_verdict
from loom_mesh.chain.bitmaps import decode_mask, encode_mask, select_members
from loom_mesh.chain.genesis import Genesis, build_admission_message, is_valid_address
from loom_mesh.chain.records import (
    Attendance,
    AttestedReceipt,
    Certificate,
    Commitment,
    Equivocation,
    FalseResult,
    Forgery,
    Join,
    Kind,
    Operation,
    Presence,
    Receipt,
    Topic,
    Verdict,
    hash_statement,
    strip_attestation,
)
from loom_mesh.chain.signing import Verifier, bind_task, build_operation_message
from loom_mesh.chain.state import Account, Assignment, ChainState
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.crypto.keys import verify_update_signature
from loom_mesh.crypto.signatures import SignatureScheme

RECENT_EPOCH_COUNT = 8  # Operations about an epoch expire this many blocks after it.
MAX_ATTENDANCE_LEADER_COUNT = 64
REGISTRY_CHANGE_DIVISOR = 16  # A block adds, and removes, at most this fraction of the registry, or one node.
MIN_REGISTRY_SIZE = 4
MAX_REGISTRY_SIZE = 2**15
# A block's further operations of a kind are skipped unverified, which bounds the time to apply it.
MAX_OPERATION_COUNTS: dict[type[Operation], int] = {
    Join: 64,
    Presence: 64,
    Attendance: 3,
    Receipt: 512,
    AttestedReceipt: 64,
    Equivocation: 4,
    FalseResult: 16,
    Verdict: JURY_SIZE,
    Forgery: 2,
}


class StateEditor:
    """A mutable copy of the parts of a state that operations change."""

    def __init__(self, genesis: Genesis, scheme: SignatureScheme, state: ChainState) -> None:
        self._genesis = genesis
        self._state = state
        self._accounts = list(state.accounts)
        self._verifier = Verifier(genesis.run_id, scheme, self._accounts)
        self._registry = set(state.registry)
        self._banned = set(state.banned)
        self._leaving: list[int] = []
        self._credits = list(state.credits)
        self._missed = dict(state.missed_heartbeats)
        self._attendance_epoch = state.attendance_epoch
        self._operation_counts: Counter[type[Operation]] = Counter()
        self._recent = {merged.assignment.epoch: merged for merged in state.recent}
        self._audits = state.audits
        self._change_limit = max(1, len(state.registry) // REGISTRY_CHANGE_DIVISOR)

    def apply_body(self, operations: Iterable[Operation]) -> None:
        """Invalid operations count towards the limit of their kind too."""
        for operation in operations:
            if not self.apply_operation(operation):
                self._operation_counts[type(operation)] += 1

    def apply_operation(self, operation: Operation) -> bool:
        """Return whether `operation` is within the limit of its kind, is valid, and changed the state."""
        kind = type(operation)
        is_applied = self._operation_counts[kind] < MAX_OPERATION_COUNTS[kind] and self._dispatch_operation(operation)
        self._operation_counts[kind] += is_applied
        return is_applied

    def _dispatch_operation(self, operation: Operation) -> bool:
        match operation:
            case Join():
                return self._apply_join(operation)
            case Presence():
                return self._apply_presence(operation)
            case Attendance():
                return self._apply_attendance(operation)
            case Receipt():
                return self._apply_receipt(operation)
            case Equivocation():
                return self._apply_equivocation(operation)
            case FalseResult():
                return self._apply_false_result(operation)
            case Verdict():
                return self._apply_verdict(operation)
            case Forgery():
                return self._apply_forgery(operation)

    def rank_attendance(self, epoch: int) -> tuple[bool, int]:
        """Sort key. A fuller version of the counted attendance comes first, then the newest: only one counts misses."""
        return epoch > self._attendance_epoch, -epoch

    def can_remove_departure(self, is_eviction_overdue: bool) -> bool:
        """Return whether the block would remove one more leaving node, without delaying an overdue eviction."""
        removal_count = len((self._banned & self._registry).union(self._leaving))
        return not is_eviction_overdue and removal_count < self._get_removal_limit()

    def _get_removal_limit(self) -> int:
        return max(0, min(self._change_limit, len(self._registry) - MIN_REGISTRY_SIZE))

    def _list_absent_nodes(self, leaders: tuple[int, ...]) -> list[int]:
        """Return the nodes whose misses enough distinct leaders have counted, the longest absent first."""
        miss_count = self._genesis.config.mesh.eviction_miss_count
        overdue = sorted((-count, node_id) for node_id, count in self._missed.items() if count >= miss_count)
        leader_count = count_required_leaders(self._state, miss_count) if overdue else 0
        return [node_id for _, node_id in overdue if len(set(leaders[: self._missed[node_id]])) >= leader_count]

    def build_state(self, leader: int) -> ChainState:
        """Remove banned, leaving and absent nodes at the bounded rate, and return the edited state."""
        leaders = self._state.attendance_leaders
        if self._attendance_epoch > self._state.attendance_epoch:
            leaders = (leader, *leaders)[:MAX_ATTENDANCE_LEADER_COUNT]
        removals = dict.fromkeys([*sorted(self._banned), *self._leaving, *self._list_absent_nodes(leaders)])
        registered = [node_id for node_id in removals if node_id in self._registry]
        registry = self._registry.difference(registered[: self._get_removal_limit()])
        return replace(
            self._state,
            accounts=tuple(self._accounts),
            registry=tuple(sorted(registry)),
            banned=tuple(sorted(self._banned)),
            credits=tuple(self._credits),
            missed_heartbeats={node_id: count for node_id, count in self._missed.items() if node_id in registry},
            attendance_epoch=self._attendance_epoch,
            recent=tuple(self._recent.values()),
            audits=self._audits,
            attendance_leaders=leaders,
        )

    def _can_register(self) -> bool:
        return len(self._registry) < min(MAX_REGISTRY_SIZE, len(self._state.registry) + self._change_limit)

    def _is_signed_by_author(self, operation: Presence | Verdict) -> bool:
        message = build_operation_message(self._genesis.run_id, operation)
        return self._verifier.verify_message([operation.node_id], message, operation.signature)

    def _ban_nodes(self, node_ids: Iterable[int]) -> bool:
        previous_count = len(self._banned)
        self._banned.update(node_ids)
        return len(self._banned) > previous_count

    def _apply_join(self, join: Join) -> bool:
        run_id, verify = self._genesis.run_id, self._verifier.scheme.verify_signature
        public_key, transport_key = join.identity.public_key, join.identity.transport_key
        identities = (account.identity for account in self._accounts[len(self._state.accounts) :])
        if not (
            self._can_register()
            and is_valid_address(join.address)
            and not self._state.has_public_key(public_key)
            and self._state.find_node_id(transport_key) is None
            and not any(public_key == other.public_key or transport_key == other.transport_key for other in identities)
            and verify([self._genesis.admission_key], build_admission_message(run_id, join.identity), join.admission)
            and verify([public_key], build_operation_message(run_id, join), join.signature)
        ):
            return False
        self._registry.add(len(self._accounts))
        self._accounts.append(Account(join.identity, join.address, self._state.epoch, join.profile, join.nonce))
        self._credits.append(0)
        return True

    def _apply_presence(self, presence: Presence) -> bool:
        node_id = presence.node_id
        if not (
            node_id < len(self._accounts)
            and node_id not in self._banned
            and self._accounts[node_id].presence_epoch < presence.epoch <= self._state.epoch
            and self._state.epoch - presence.epoch < RECENT_EPOCH_COUNT
            and (node_id in self._registry or (self._can_register() and not presence.is_leaving))
            and is_valid_address(presence.address)
            and self._is_signed_by_author(presence)
        ):
            return False
        identity, nonce = self._accounts[node_id].identity, presence.nonce or self._accounts[node_id].nonce
        self._accounts[node_id] = Account(identity, presence.address, presence.epoch, presence.profile, nonce)
        if presence.is_leaving:
            self._leaving.append(node_id)
        else:
            self._registry.add(node_id)
            self._missed.pop(node_id, None)
        return True

    def _apply_attendance(self, attendance: Attendance) -> bool:
        merged = self._recent.get(attendance.epoch)
        if merged is None or attendance.epoch < self._attendance_epoch:
            return False
        committee = merged.assignment.registry
        present = set(select_members(decode_mask(attendance.aggregate.signers), committee))
        # One block counts at most one miss, so an eviction takes the blocks of several leaders.
        counts_misses = self._state.attendance_epoch == self._attendance_epoch < attendance.epoch
        if not counts_misses and present.isdisjoint(self._missed):
            return False
        certificate = Certificate(Topic(Kind.HEARTBEAT, attendance.epoch), b"", attendance.aggregate)
        if not self._verifier.verify_certificate(certificate, committee, compute_quorum(len(committee))):
            return False
        self._missed = {node_id: count for node_id, count in self._missed.items() if node_id not in present}
        if counts_misses:
            self._attendance_epoch = attendance.epoch
            for node_id in committee:
                if node_id not in present and self._accounts[node_id].presence_epoch < attendance.epoch:
                    self._missed[node_id] = self._missed.get(node_id, 0) + 1
        return True

    def _apply_receipt(self, receipt: Receipt) -> bool:
        merged, group = self._recent.get(receipt.epoch), receipt.group
        if merged is None or group >= len(merged.commitments):
            return False
        members = merged.assignment.groups[group]
        listed, credited = decode_mask(receipt.members), decode_mask(merged.credited[group])
        message = build_operation_message(self._genesis.run_id, strip_attestation(receipt))
        if listed >> len(members) or not listed & ~credited:
            return False
        commitment = merged.get_commitment(group) or self._find_attested_commitment(merged.assignment, receipt)
        if not (commitment and verify_update_signature(commitment.update_key, message, receipt.signature)):
            return False
        if merged.commitments[group] is None:
            merged = replace(merged, omitted_commitments=merged.omitted_commitments | {group: commitment})
        for node_id in select_members(listed & ~credited, members):
            self._credits[node_id] += node_id not in self._banned
        bitmaps = (*merged.credited[:group], encode_mask(listed | credited), *merged.credited[group + 1 :])
        self._recent[receipt.epoch] = replace(merged, credited=bitmaps)
        return True

    def _find_attested_commitment(self, assignment: Assignment, receipt: Receipt) -> Commitment | None:
        # The next state must still hold the epoch, because verification reads the commitment from there.
        if not isinstance(receipt, AttestedReceipt) or self._state.epoch + 1 - receipt.epoch >= RECENT_EPOCH_COUNT:
            return None
        topic = Topic(Kind.ATTEST, receipt.epoch, 0, receipt.group)
        attestation = Certificate(topic, hash_statement(receipt.statement), receipt.attestation)
        return receipt.statement.commitment if self._verifier.verify_attestation(assignment, attestation) else None

    def _apply_equivocation(self, evidence: Equivocation) -> bool:
        return (
            evidence.topic.kind in (Kind.PROPOSE, Kind.PREPARE, Kind.COMMIT)
            and evidence.node_id not in self._banned
            and evidence.digests[0] != evidence.digests[1]
            and all(
                self._verifier.verify_vote([evidence.node_id], evidence.topic, digest, signature)
                for digest, signature in zip(evidence.digests, evidence.signatures, strict=True)
            )
            and self._ban_nodes([evidence.node_id])
        )

    def _apply_false_result(self, evidence: FalseResult) -> bool:
        topic = evidence.attestation.topic
        merged = self._recent.get(topic.epoch)
        if merged is None or topic.index or evidence.node_id in self._banned:
            return False
        signed_digest = evidence.digest + merged.assignment.task_id
        return (
            evidence.digest != evidence.attestation.digest
            and self._verifier.verify_vote([evidence.node_id], topic, signed_digest, evidence.signature)
            and self._verifier.verify_attestation(merged.assignment, evidence.attestation)
            and self._ban_nodes([evidence.node_id])
        )

    def _apply_verdict(self, verdict: Verdict) -> bool:
        audits = record_verdict(self._audits, verdict)
        if audits is None or not self._is_signed_by_author(verdict):
            return False
        self._audits = audits
        self._missed.pop(verdict.node_id, None)
        return True

    def _apply_forgery(self, evidence: Forgery) -> bool:
        attestation = evidence.attestation
        return any(
            attestation.topic == Topic(Kind.ATTEST, case.epoch, 0, case.group)
            and evidence.statement.commitment == case.commitment
            and attestation.digest == hash_statement(evidence.statement)
            and self._verifier.verify_certificate(bind_task(attestation, case.task_id), case.members, 1)
            and self._ban_nodes(select_members(decode_mask(attestation.aggregate.signers), case.members))
            for case in self._audits.alarms
        )
