"""Applies a block's operations to the registry, the credit ledger and the audit cases.

A body is published before its parent block is final, so an operation that is invalid or no longer applies is skipped.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from loom_mesh.chain.audit_cases import record_verdict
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
    UrgentAttendance,
    Verdict,
    hash_statement,
    strip_attestation,
)
from loom_mesh.chain.signing import Verifier, build_operation_message
from loom_mesh.chain.state import Account, Assignment, ChainState
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.crypto.keys import verify_update_signature
from loom_mesh.crypto.signatures import SignatureScheme

RECENT_EPOCH_COUNT = 8  # Operations about an epoch expire this many blocks after it.
MAX_MISSED_HEARTBEATS = 4
REGISTRY_CHANGE_DIVISOR = 16  # A block adds, and removes, at most this fraction of the registry, or one node.
MIN_REGISTRY_SIZE = 4
MAX_REGISTRY_SIZE = 2**15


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
        self._urgent_streak = 0
        self._recent = {merged.assignment.epoch: merged for merged in state.recent}
        self._audits = state.audits
        self._change_limit = max(1, len(state.registry) // REGISTRY_CHANGE_DIVISOR)

    def apply_operation(self, operation: Operation) -> bool:
        """Return whether `operation` is valid and changed the state."""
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
        extra_count = min(1, self._urgent_streak)
        if is_eviction_overdue and len(self._leaving) >= extra_count:
            return False
        removal_count = len((self._banned & self._registry).union(self._leaving))
        return removal_count < self._get_removal_limit(extra_count)

    def _get_removal_limit(self, extra_count: int) -> int:
        return max(0, min(self._change_limit + extra_count, len(self._registry) - MIN_REGISTRY_SIZE))

    def build_state(self) -> ChainState:
        """Remove banned, leaving and absent nodes at the bounded rate, and return the edited state."""
        absent = sorted(node_id for node_id, count in self._missed.items() if count >= MAX_MISSED_HEARTBEATS)
        removals = list(dict.fromkeys([*sorted(self._banned & self._registry), *self._leaving, *absent]))
        # Any leader can label an attendance urgent, so the label must not permit an earlier or further eviction.
        limit = self._get_removal_limit(min(1, self._urgent_streak, len(self._leaving)))
        registry = self._registry.difference(removals[:limit])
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
            urgent_streak=self._urgent_streak,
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
        self._accounts.append(Account(join.identity, join.address, self._state.epoch))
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
        self._accounts[node_id] = Account(self._accounts[node_id].identity, presence.address, presence.epoch)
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
            if isinstance(attendance, UrgentAttendance) and attendance.epoch == self._state.epoch:
                self._urgent_streak = self._state.urgent_streak + 1
            for node_id in committee:
                if node_id not in present and self._accounts[node_id].presence_epoch < attendance.epoch:
                    self._missed[node_id] = self._missed.get(node_id, 0) + 1
        return True

    def _apply_receipt(self, receipt: Receipt) -> bool:
        merged, group = self._recent.get(receipt.epoch), receipt.group
        if merged is None or group >= len(merged.commitments):
            return False
        members = merged.assignment.era.groups[group]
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
        topic, era = Topic(Kind.ATTEST, receipt.epoch, 0, receipt.group), assignment.era
        attestation = Certificate(topic, hash_statement(assignment.base_hash, receipt.statement), receipt.attestation)
        is_valid = self._verifier.verify_certificate(attestation, era.get_attesters(receipt.group), era.threshold)
        return receipt.statement.commitment if is_valid else None

    def _apply_equivocation(self, evidence: Equivocation) -> bool:
        return (
            evidence.topic.kind in (Kind.PROPOSE, Kind.PREPARE, Kind.COMMIT)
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
        if merged is None or (topic.kind, topic.index) != (Kind.ATTEST, 0) or topic.group >= len(merged.commitments):
            return False
        era = merged.assignment.era
        return (
            evidence.digest != evidence.attestation.digest
            and self._verifier.verify_vote([evidence.node_id], topic, evidence.digest, evidence.signature)
            and self._verifier.verify_certificate(evidence.attestation, era.get_attesters(topic.group), era.threshold)
            and self._ban_nodes([evidence.node_id])
        )

    def _apply_verdict(self, verdict: Verdict) -> bool:
        audits = record_verdict(self._audits, verdict)
        if audits is None or not self._is_signed_by_author(verdict):
            return False
        self._audits = audits
        return True

    def _apply_forgery(self, evidence: Forgery) -> bool:
        attestation = evidence.attestation
        return any(
            attestation.topic == Topic(Kind.ATTEST, case.epoch, 0, case.group)
            and evidence.statement.commitment == case.commitment
            and attestation.digest == hash_statement(case.base_hash, evidence.statement)
            and self._verifier.verify_certificate(attestation, case.members, 1)
            and self._ban_nodes(select_members(decode_mask(attestation.aggregate.signers), case.members))
            for case in self._audits.alarms
        )
