import pytest
from msgspec.structs import astuple, replace

from loom_mesh.chain.audit_cases import MAX_PENDING_CASES
from loom_mesh.chain.bitmaps import encode_mask
from loom_mesh.chain.operations import RECENT_EPOCH_COUNT
from loom_mesh.chain.records import (
    AttestedReceipt,
    Equivocation,
    FalseResult,
    Forgery,
    Kind,
    Receipt,
    Statement,
    Topic,
    Verdict,
    hash_statement,
)
from loom_mesh.chain.signing import build_operation_message
from loom_mesh.crypto.keys import sign_with_update

DIGESTS = (bytes(32), bytes(range(32)))


def create_receipt(chain, mask, change_hash):
    receipt = Receipt(1, 0, encode_mask(mask), b"")
    message = build_operation_message(chain.genesis.run_id, receipt)
    return replace(receipt, signature=sign_with_update(change_hash, message))


def create_attested_receipt(chain, mask, change_epoch=1, attested_topic=None, missing_signer_count=0):
    assignment = chain.state.find_merged_epoch(1).assignment
    statement, members = Statement(bytes(32), b"\1", chain.create_commitment(change_epoch, 0)), assignment.groups[0]
    attestation = chain.create_certificate(
        attested_topic or Topic(Kind.ATTEST, 1),
        hash_statement(statement) + assignment.task_id,
        members,
        members[: assignment.era.threshold - missing_signer_count],
    )
    receipt = create_receipt(chain, mask, chain.get_change_hash(change_epoch, 0))
    return AttestedReceipt(*astuple(receipt), statement, attestation.aggregate)


def create_equivocation(chain, topic, digests):
    return Equivocation(3, topic, digests, tuple(chain.sign_vote(3, topic, digest) for digest in digests))


def create_verdicts(chain, case, is_valid):
    return [chain.sign_operation(Verdict(node_id, case.epoch, case.group, is_valid, b"")) for node_id in case.auditors]


def create_forgery(chain, case):
    statement = Statement(bytes(32), b"\1", case.commitment)
    topic, digest = Topic(Kind.ATTEST, case.epoch, 0, case.group), hash_statement(statement)
    return Forgery(statement, chain.create_certificate(topic, digest, case.members, case.members[:4], case.task_id))


@pytest.fixture
def chain_with_jury(create_chain):
    """One auditor has called the first pending case invalid."""
    chain = create_chain(audit_fraction=1.0)
    chain.append_block()
    case = chain.append_block().audits.pending[0]
    chain.append_block(create_verdicts(chain, case, is_valid=False)[0])
    return chain


def test_receipt_credits_each_listed_member_once(chain):
    members = chain.append_block().recent[0].assignment.groups[0]
    receipts = [create_receipt(chain, mask, chain.get_change_hash(1, 0)) for mask in (0b011, 0b110, 0b011)]
    chain.append_block(*receipts)
    assert chain.append_block(*receipts).credits == tuple(int(node_id in members[:3]) for node_id in range(16))


def test_receipt_needs_the_change_hash_and_a_merged_update(chain):
    assert not chain.is_accepted(create_receipt(chain, 1, chain.get_change_hash(1, 0)))
    chain.append_block()
    assert not chain.is_accepted(create_receipt(chain, 1, chain.get_change_hash(1, 1)))
    assert not chain.is_accepted(create_receipt(chain, 1 << 16, chain.get_change_hash(1, 0)))


def test_omitted_update_is_credited_only_with_its_training_attestation(chain):
    members = chain.append_block(is_empty=True).recent[0].assignment.groups[0]
    receipt, other = create_attested_receipt(chain, 0b11), create_attested_receipt(chain, 0b11, change_epoch=2)
    invalid_receipts = [
        create_receipt(chain, 0b11, chain.get_change_hash(1, 0)),
        create_attested_receipt(chain, 0b11, missing_signer_count=1),
        create_attested_receipt(chain, 0b11, attested_topic=Topic(Kind.ATTEST, 1, 1)),
        create_attested_receipt(chain, 0b11, attested_topic=Topic(Kind.ATTEST, 2)),
        replace(other, attestation=receipt.attestation),
        replace(receipt, members=encode_mask(0b111)),
    ]
    assert not any(map(chain.is_accepted, invalid_receipts))
    assert chain.append_block(receipt, receipt).credits == tuple(int(node_id in members[:2]) for node_id in range(16))


@pytest.mark.parametrize("is_empty", [False, True])
def test_a_group_earns_credit_for_one_commitment_per_epoch(chain, is_empty):
    chain.append_block(is_empty=is_empty)
    assert sum(chain.append_block(create_attested_receipt(chain, 0b01)).credits) == 1
    assert not chain.is_accepted(create_attested_receipt(chain, 0b10, change_epoch=2))
    assert chain.is_accepted(create_receipt(chain, 0b10, chain.get_change_hash(1, 0)))


@pytest.mark.parametrize("age", [RECENT_EPOCH_COUNT - 2, RECENT_EPOCH_COUNT - 1])
def test_credit_for_an_omitted_update_leaves_its_commitment_in_the_state(chain, age):
    for _ in range(1 + age):
        chain.append_block(is_empty=True)
    state = chain.append_block(create_attested_receipt(chain, 1))
    assert any(state.credits) == bool(state.recent[0].omitted_commitments) == (age < RECENT_EPOCH_COUNT - 1)


@pytest.mark.parametrize("kind", list(Kind))
def test_two_signatures_are_an_offence_only_in_consensus(chain, kind):
    state = chain.append_block(create_equivocation(chain, Topic(kind, 1), DIGESTS))
    assert state.banned == ((3,) if kind in (Kind.PROPOSE, Kind.PREPARE, Kind.COMMIT) else ())


def test_honest_votes_are_no_evidence_of_equivocation(chain):
    topic = Topic(Kind.PREPARE, 1)
    assert not chain.is_accepted(create_equivocation(chain, topic, (DIGESTS[0], DIGESTS[0])))
    signatures = (chain.sign_vote(3, topic, DIGESTS[0]), chain.sign_vote(3, replace(topic, index=1), DIGESTS[1]))
    assert not chain.is_accepted(Equivocation(3, topic, DIGESTS, signatures))


@pytest.mark.parametrize(
    ("stage", "missing_signer_count", "digest", "is_offence"),
    [(0, 0, DIGESTS[1], True), (1, 0, DIGESTS[1], False), (0, 1, DIGESTS[1], False), (0, 0, DIGESTS[0], False)],
)
def test_false_result_must_contradict_a_training_attestation(chain, stage, missing_signer_count, digest, is_offence):
    era, topic = chain.append_block().recent[0].assignment.era, Topic(Kind.ATTEST, 1, stage, 0)
    members, task_id = era.groups[0], chain.state.recent[0].assignment.task_id
    attestation = chain.create_certificate(
        topic, DIGESTS[0], members, members[: era.threshold - missing_signer_count], task_id
    )
    evidence = FalseResult(members[-1], digest, chain.sign_vote(members[-1], topic, digest + task_id), attestation)
    assert chain.is_accepted(evidence) == is_offence


def test_jury_raises_an_alarm_at_its_threshold_and_the_signers_are_banned(chain_with_jury):
    chain, case = chain_with_jury, chain_with_jury.state.audits.pending[0]
    assert case.is_jury and set(case.auditors).isdisjoint(case.members)
    verdicts = create_verdicts(chain, case, is_valid=False)
    assert not chain.append_block(*verdicts[: case.threshold - 1], verdicts[0]).audits.alarms
    assert not chain.is_accepted(create_forgery(chain, case))
    assert [alarm.epoch for alarm in chain.append_block(verdicts[-1]).audits.alarms] == [case.epoch]
    assert chain.append_block(create_forgery(chain, case)).banned == tuple(sorted(case.members[:4]))


def test_jury_dismisses_a_false_accusation(chain_with_jury):
    chain, case = chain_with_jury, chain_with_jury.state.audits.pending[0]
    state = chain.append_block(*create_verdicts(chain, case, is_valid=True), create_forgery(chain, case))
    assert (state.audits.alarms, state.audits.passed_count, state.banned) == ((), 1, ())


def test_audit_backlog_is_bounded_without_any_verdict(create_chain):
    chain = create_chain(audit_fraction=1.0, era_epochs=4)
    pending_counts = [len(chain.append_block().audits.pending) for _ in range(80)]
    assert max(pending_counts) == MAX_PENDING_CASES
    assert chain.state.audits.dropped_count > 0
