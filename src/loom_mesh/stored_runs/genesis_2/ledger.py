"""The chain rules that determine the registry, credit, bans and tasks. An invalid operation is skipped."""

import hashlib
import itertools
import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from fractions import Fraction
from typing import NamedTuple

from msgspec.structs import replace

from loom_mesh.crypto.hashing import hash_values
from loom_mesh.crypto.keys import verify_update_signature
from loom_mesh.crypto.signatures import BLS
from loom_mesh.errors import ChainError
from loom_mesh.stored_runs.genesis_2 import records
from loom_mesh.stored_runs.genesis_2.records import Certificate, Commitment, hash_record
from loom_mesh.stored_runs.genesis_4.chain.bitmaps import decode_mask, select_members
from loom_mesh.stored_runs.genesis_4.chain.thresholds import compute_quorum, compute_tail_probability

MAX_ATTESTER_COUNT = 64
RECENT_EPOCH_COUNT = 8
MAX_MISSED_HEARTBEATS = 4
MIN_REGISTRY_SIZE = 4
MAX_REGISTRY_SIZE = 2**15
REGISTRY_CHANGE_DIVISOR = 16
CREDIT_LAG_EPOCHS = 2
AUDITOR_COUNT = 2
JURY_SIZE = 32
MAX_PENDING_CASES = 32
MAX_DRAW_COUNT = 3
SAMPLING_RESOLUTION = 10**9


@dataclass
class Account:
    identity: records.Identity
    address: records.Address
    presence_epoch: int
    credit: int = 0


class Era(NamedTuple):
    start_epoch: int
    groups: list[list[int]]
    threshold: int


@dataclass
class EpochRecord:
    base_hash: bytes
    batch_seed: bytes
    era: Era
    registry: list[int]
    commitments: dict[int, Commitment] = field(default_factory=dict)  # By group, of the merged updates.
    omitted_commitments: dict[int, Commitment] = field(default_factory=dict)  # Credited, but not merged.
    credited_masks: dict[int, int] = field(default_factory=dict)


@dataclass
class _AuditCase:
    epoch: int
    group: int
    record: EpochRecord
    auditors: list[int] = field(default_factory=list)
    verdicts: list[bool] = field(default_factory=list)
    is_jury: bool = False
    threshold: int = 0
    deadline_epoch: int = 0
    draw_count: int = 0


def _shuffle_nodes(node_ids: Sequence[int], *seed: object) -> list[int]:
    keys = hashlib.shake_128(hash_values("shuffle", *seed)).digest(8 * (max(node_ids) + 1))
    return sorted(node_ids, key=lambda node_id: int.from_bytes(keys[8 * node_id : 8 * node_id + 8], "little"))


class Ledger:
    def __init__(self, genesis: records.Genesis) -> None:
        self._genesis, self._mesh = genesis, genesis.config.mesh
        self.epoch = 0
        self.run_id = self.block_hash = genesis.run_id
        self.accounts = [Account(member.identity, member.address, -1) for member in genesis.members]
        self.registry = list(range(len(self.accounts)))
        self.banned: set[int] = set()
        self.epochs: dict[int, EpochRecord] = {}  # The recent ones, and those in the pipeline.
        self._keys = {key for account in self.accounts for key in account.identity[:2]}
        self._beacon = hash_values("initial beacon", genesis.seed)
        self._missed_heartbeats: dict[int, int] = {}
        self._attendance_epoch = self._incomplete_streak = 0
        self._cases: list[_AuditCase] = []
        self._alarms: list[_AuditCase] = []
        self._start_block()
        era = self._draw_era(1)
        for epoch in range(1, self._mesh.pipeline_depth + 1):
            self._assign_epoch(epoch, era, b"")

    def append_block(self, entry: records.LedgerEntry) -> None:
        self.verify_entry(entry)
        self.apply_entry(entry)

    def verify_entry(self, entry: records.LedgerEntry) -> None:
        """Raise ChainError unless a quorum of the registry finalized `entry` as the next block."""
        block, certificate, epoch = entry.block, entry.certificate, self.epoch + 1
        if (block.epoch, block.parent_hash) != (epoch, self.block_hash):
            raise ChainError(epoch, f"the block does not extend parent {self.block_hash.hex()}")
        if not records.has_valid_digests(entry):
            raise ChainError(epoch, "the body or manifest does not match its digest in the block")
        is_commit = (*certificate.topic[:2], certificate.digest) == (records.COMMIT, epoch, hash_record(block))
        if not (is_commit and self._verify_certificate(certificate, self.registry, compute_quorum(len(self.registry)))):
            raise ChainError(epoch, "the certificate is not a quorum's commit signature of this block")

    def apply_entry(self, entry: records.LedgerEntry) -> None:
        block, certificate, epoch = entry.block, entry.certificate, self.epoch + 1
        self._start_block()
        for operation in entry.body:
            self._apply_operation(operation)
        registry = self._remove_nodes()
        early_batch_seed = hash_values("early batch", self._beacon) if self._genesis.plan.is_sequential else b""
        self.epoch, self.block_hash = epoch, certificate.digest
        self._beacon = hash_values("beacon value", self._beacon, block.beacon_signature)
        self.epochs.pop(epoch - RECENT_EPOCH_COUNT, None)
        commitments = {group: item.commitment for group, item in enumerate(entry.manifest) if item and item.commitment}
        self.epochs[epoch].commitments = commitments
        self._incomplete_streak = 0 if len(commitments) == len(entry.manifest) else self._incomplete_streak + 1
        next_epoch = epoch + self._mesh.pipeline_depth
        era = self.epochs[next_epoch - 1].era
        if self._is_era_over(era, any(item and item.contributors for item in entry.manifest)):
            era = self._draw_era(next_epoch)  # From the parent's registry.
        self.registry = registry
        self._advance_audits()
        self._assign_epoch(next_epoch, era, early_batch_seed)

    def _compute_threshold(self, group_size: int) -> int:
        node_count, limit = len(self.registry), Fraction(str(self._mesh.max_forgery_probability))
        hostile_count = min(node_count - 1, math.ceil(Fraction(str(self._mesh.max_hostile_fraction)) * node_count))
        return next(
            count
            for count in itertools.count()
            if compute_tail_probability(node_count, hostile_count, group_size, count) <= limit
        )

    def _draw_era(self, start_epoch: int) -> Era:
        order, group_count = _shuffle_nodes(self.registry, "groups", self._beacon), self._genesis.plan.group_count
        bounds = [len(order) * group // group_count for group in range(group_count + 1)]
        groups = [order[start:end] for start, end in itertools.pairwise(bounds)]
        return Era(start_epoch, groups, self._compute_threshold(min(MAX_ATTESTER_COUNT, max(map(len, groups)))))

    def _assign_epoch(self, epoch: int, era: Era, early_batch_seed: bytes) -> None:
        batch_seed = early_batch_seed or hash_values("epoch", self._beacon, epoch)
        self.epochs[epoch] = EpochRecord(self.block_hash, batch_seed, era, self.registry)

    def _is_era_over(self, era: Era, has_delta: bool) -> bool:
        age, max_streak = self.epoch - era.start_epoch, 2 if has_delta and not self._is_urgent else 1
        if age + self._mesh.pipeline_depth >= self._mesh.era_epochs:
            return True
        registry, counts_credit = set(self.registry), self._is_urgent and age >= CREDIT_LAG_EPOCHS
        credited_masks = self.epochs[self.epoch - CREDIT_LAG_EPOCHS].credited_masks if counts_credit else {}
        for group, members in enumerate(era.groups):
            size = min(MAX_ATTESTER_COUNT, len(members))
            margin, credited_count = size - era.threshold, (credited_masks.get(group, 0) % 2**size).bit_count()
            if credited_count and 3 * (size - credited_count) > 2 * margin:
                return True
            if 2 * len(set(members[:size]) - registry) > max(0, margin):
                return True
        return min(self._incomplete_streak, age + 1) >= max_streak

    def _verify_vote(self, node_ids: Sequence[int], topic: records.Topic, digest: bytes, signature: bytes) -> bool:
        return self._verify_message(node_ids, hash_values("vote", self.run_id, topic, digest), signature)

    def _verify_message(self, node_ids: Sequence[int], message: bytes, signature: bytes) -> bool:
        if not node_ids or max(node_ids) >= len(self.accounts):
            return False
        return BLS.verify_signature([self.accounts[node_id].identity[0] for node_id in node_ids], message, signature)

    def _verify_certificate(self, certificate: Certificate, committee: Sequence[int], threshold: int) -> list[int]:
        """Return the signers, or none if the certificate is invalid."""
        bitmap, signature = certificate.aggregate
        signers = select_members(decode_mask(bitmap), committee)
        is_complete = decode_mask(bitmap).bit_count() == len(signers) >= threshold
        is_valid = is_complete and self._verify_vote(signers, certificate.topic, certificate.digest, signature)
        return signers if is_valid else []

    def _verify_attestation(self, certificate: Certificate) -> bool:
        kind, epoch, stage, group = certificate.topic
        record = self._find_recent_epoch(epoch)
        if record is None or (kind, stage) != (records.ATTEST, 0) or group >= len(record.era.groups):
            return False
        attesters = record.era.groups[group][:MAX_ATTESTER_COUNT]
        return bool(self._verify_certificate(certificate, attesters, record.era.threshold))

    def _build_message(self, operation: records.Operation) -> bytes:
        return hash_values("operation", self.run_id, replace(operation, signature=b""))

    def _find_recent_epoch(self, epoch: int) -> EpochRecord | None:
        return self.epochs.get(epoch) if epoch <= self.epoch else None

    def _start_block(self) -> None:
        self._next_registry, self._change_limit = set(self.registry), len(self.registry) // REGISTRY_CHANGE_DIVISOR or 1
        self._leaving: list[int] = []
        self._has_counted_misses = self._is_urgent = False

    def _remove_nodes(self) -> list[int]:
        missed, registry = self._missed_heartbeats, self._next_registry
        absent = sorted(node_id for node_id, count in missed.items() if count >= MAX_MISSED_HEARTBEATS)
        removals = list(dict.fromkeys([*sorted(self.banned & registry), *self._leaving, *absent]))
        limit = min(self._change_limit + bool(self._is_urgent and self._leaving), len(registry) - MIN_REGISTRY_SIZE)
        registry.difference_update(removals[: max(0, limit)])
        self._missed_heartbeats = {node_id: count for node_id, count in missed.items() if node_id in registry}
        return sorted(registry)

    def _can_register(self) -> bool:
        return len(self._next_registry) < min(MAX_REGISTRY_SIZE, len(self.registry) + self._change_limit)

    def _apply_operation(self, operation: records.Operation) -> None:
        match operation:
            case records.Join():
                self._apply_join(operation)
            case records.Presence() | records.Verdict() if not self._verify_message(
                [operation.node_id], self._build_message(operation), operation.signature
            ):
                pass
            case records.Presence():
                self._apply_presence(operation)
            case records.Verdict():
                for case in self._cases:
                    is_subject = (case.epoch, case.group) == (operation.epoch, operation.group)
                    if is_subject and operation.node_id in case.auditors:
                        case.auditors.remove(operation.node_id)
                        case.verdicts.append(operation.is_valid)
            case records.Attendance():
                self._apply_attendance(operation)
            case records.Receipt():
                self._apply_receipt(operation)
            case _:
                self.banned.update(self._list_offenders(operation))

    def _apply_join(self, join: records.Join) -> None:
        keys = join.identity[:2]
        admission_message = hash_values("admission", self.run_id, *keys)
        if (
            self._can_register()
            and records.is_valid_address(join.address)
            and self._keys.isdisjoint(keys)
            and BLS.verify_signature([self._genesis.admission_key], admission_message, join.admission)
            and BLS.verify_signature(keys[:1], self._build_message(join), join.signature)
        ):
            self._keys.update(keys)
            self._next_registry.add(len(self.accounts))
            self.accounts.append(Account(join.identity, join.address, self.epoch))

    def _apply_presence(self, presence: records.Presence) -> None:
        node_id, account = presence.node_id, self.accounts[presence.node_id]
        if (
            node_id not in self.banned
            and max(account.presence_epoch, self.epoch - RECENT_EPOCH_COUNT) < presence.epoch <= self.epoch
            and (node_id in self._next_registry or (self._can_register() and not presence.is_leaving))
            and records.is_valid_address(presence.address)
        ):
            account.address, account.presence_epoch = presence.address, presence.epoch
            if presence.is_leaving:
                self._leaving.append(node_id)
            else:
                self._next_registry.add(node_id)
                self._missed_heartbeats.pop(node_id, None)

    def _apply_attendance(self, attendance: records.Attendance) -> None:
        epoch, record = attendance.epoch, self._find_recent_epoch(attendance.epoch)
        if record is None or epoch < self._attendance_epoch:
            return
        certificate = Certificate((records.HEARTBEAT, epoch, 0, 0), b"", attendance.aggregate)
        present = set(self._verify_certificate(certificate, record.registry, compute_quorum(len(record.registry))))
        for node_id in present:
            self._missed_heartbeats.pop(node_id, None)
        if present and epoch > self._attendance_epoch and not self._has_counted_misses:
            self._attendance_epoch, self._has_counted_misses = epoch, True
            self._is_urgent = isinstance(attendance, records.UrgentAttendance) and epoch == self.epoch
            for node_id in set(record.registry) - present:
                if self.accounts[node_id].presence_epoch < epoch:
                    self._missed_heartbeats[node_id] = self._missed_heartbeats.get(node_id, 0) + 1

    def _apply_receipt(self, receipt: records.Receipt) -> None:
        epoch, group, record = receipt.epoch, receipt.group, self._find_recent_epoch(receipt.epoch)
        if record is None or group >= len(record.era.groups):
            return
        members, credited_mask = record.era.groups[group], record.credited_masks.get(group, 0)
        new_mask = decode_mask(receipt.members) & ~credited_mask
        commitment = record.commitments.get(group) or record.omitted_commitments.get(group)
        if not commitment and isinstance(receipt, records.AttestedReceipt):
            digest = hash_values("statement", record.base_hash, receipt.statement)
            attestation = Certificate((records.ATTEST, epoch, 0, group), digest, receipt.attestation)
            if self.epoch + 1 - epoch < RECENT_EPOCH_COUNT and self._verify_attestation(attestation):
                commitment = receipt.statement.commitment
        if not (commitment and new_mask) or new_mask >> len(members):
            return
        message = self._build_message(records.Receipt(epoch, group, receipt.members, b""))
        if verify_update_signature(commitment[0], message, receipt.signature):
            record.credited_masks[group] = credited_mask | new_mask
            if group not in record.commitments:
                record.omitted_commitments[group] = commitment
            for node_id in select_members(new_mask, members):
                self.accounts[node_id].credit += node_id not in self.banned

    def _list_offenders(self, evidence: records.Evidence) -> Iterable[int]:
        match evidence:
            case records.Equivocation(node_id, topic, digests, signatures):
                is_conflict = topic[0] in (records.PROPOSE, records.PREPARE, records.COMMIT) and len({*digests}) == 2
                votes = zip(digests, signatures, strict=True)
                if is_conflict and all(self._verify_vote([node_id], topic, *vote) for vote in votes):
                    yield node_id
            case records.FalseResult(node_id, digest, signature, attestation):
                is_signed = self._verify_vote([node_id], attestation.topic, digest, signature)
                if is_signed and digest != attestation.digest and self._verify_attestation(attestation):
                    yield node_id
            case records.Forgery(statement, attestation):
                for case in self._alarms:
                    if (attestation.topic, attestation.digest, statement.commitment) == (
                        (records.ATTEST, case.epoch, 0, case.group),
                        hash_values("statement", case.record.base_hash, statement),
                        case.record.commitments[case.group],
                    ):
                        yield from self._verify_certificate(attestation, case.record.era.groups[case.group], 1)

    def _advance_audits(self) -> None:
        cases, self._cases = self._cases, []
        if previous := self.epochs.get(self.epoch - 1):
            for group in previous.commitments:
                draw = int.from_bytes(hash_values("draw", "audit", self._beacon, group)) % SAMPLING_RESOLUTION
                if draw < self._mesh.audit_fraction * SAMPLING_RESOLUTION:
                    cases.append(_AuditCase(self.epoch - 1, group, previous))
        for case in cases:
            if not (case.is_jury or all(case.verdicts)):
                case.is_jury, case.draw_count = True, 0
                self._cases.append(self._draw_auditors(case))
            elif case.is_jury and case.verdicts.count(False) >= case.threshold:
                self._alarms = [*self._alarms, case][-MAX_PENDING_CASES:]
            elif case.draw_count and case.verdicts.count(True) >= case.threshold:
                continue
            elif self.epoch < case.deadline_epoch:
                self._cases.append(case)
            elif case.draw_count < MAX_DRAW_COUNT and len(self._cases) < MAX_PENDING_CASES:
                self._cases.append(self._draw_auditors(case))

    def _draw_auditors(self, case: _AuditCase) -> _AuditCase:
        candidates = sorted(set(self.registry) - set(case.record.era.groups[case.group])) or self.registry
        order = _shuffle_nodes(candidates, "auditors", self._beacon, case.epoch, case.group)
        case.auditors, case.verdicts = order[: JURY_SIZE if case.is_jury else AUDITOR_COUNT], []
        case.threshold = self._compute_threshold(len(case.auditors)) if case.is_jury else len(case.auditors)
        case.deadline_epoch, case.draw_count = self.epoch + 2 * self._mesh.era_epochs, case.draw_count + 1
        return case
