import pytest
from msgspec.structs import replace

from loom_mesh.chain import credit
from loom_mesh.chain.audit_cases import MAX_PENDING_CASES, SAMPLING_DELAY_EPOCHS
from loom_mesh.chain.bitmaps import encode_mask
from loom_mesh.chain.credit import create_missing_commitments, create_tally, get_period_topic, sign_receipt
from loom_mesh.chain.open_credit import iterate_owned_tasks
from loom_mesh.chain.records import (
    Equivocation,
    FalseResult,
    Forgery,
    Kind,
    Mismatch,
    Receipt,
    RemoveKey,
    Statement,
    Tally,
    Topic,
    Verdict,
    hash_statement,
)
from loom_mesh.chain.thresholds import VIEWS_PER_ROUND
from loom_mesh.crypto.keys import derive_update_key
from loom_mesh.membership.pool import sort_by_priority
from tests.chain.test_successor import steer_chain

DIGESTS = (bytes(32), bytes(range(32)))


def create_receipt(chain, period, member_mask, missing_signer_count=0, secret=bytes(32)):
    key, signers = derive_update_key(secret), period.attesters[: period.threshold - missing_signer_count]
    hashes = {epoch: chain.get_change_hash(epoch, period.group) for epoch in period.epochs}
    commitments, tally = create_missing_commitments(period, hashes), Tally(encode_mask(member_mask))
    certificate = chain.create_certificate(get_period_topic(period), key + commitments, period.attesters, signers)
    receipt = Receipt(period.last_epoch, period.group, tally, b"", certificate.aggregate, commitments)
    return sign_receipt(chain.genesis.run_id, receipt, secret)


def create_equivocation(chain, topic, digests):
    return Equivocation(3, topic, digests, tuple(chain.sign_vote(3, topic, digest) for digest in digests))


def create_mismatch(chain, case):
    return Mismatch(case.epoch, DIGESTS[1], chain.create_commitment(case.epoch, case.group))


def create_verdicts(chain, case, is_valid):
    mismatch = None if is_valid else create_mismatch(chain, case)
    return [chain.sign_operation(Verdict(node_id, case.epoch, case.group, mismatch, b"")) for node_id in case.auditors]


def create_forgery(chain, case):
    mismatch = create_mismatch(chain, case)
    statement = Statement(bytes(32), b"\1", mismatch.commitment)
    topic, digest = Topic(Kind.ATTEST, case.epoch, 0, case.group), hash_statement(statement)
    return Forgery(statement, chain.create_certificate(topic, digest, case.members, case.members[:4], mismatch.task_id))


@pytest.fixture
def chain_with_jury(create_chain):
    """One auditor has called the first pending case invalid."""
    chain = create_chain(audit_fraction=1.0, audit_run_epochs=1)
    while not chain.append_block().audits.pending:
        pass
    case = chain.state.audits.pending[0]
    chain.append_block(create_verdicts(chain, case, is_valid=False)[0])
    return chain


def test_receipt_credits_each_listed_member_once(chain):
    period = chain.append_block().credit_periods[0]
    receipts = [create_receipt(chain, period, mask) for mask in (0b011, 0b110, 0b011)]
    chain.append_block(*receipts)
    assert chain.append_block(*receipts).credits == tuple(int(node_id in period.members[:3]) for node_id in range(16))


def test_receipt_needs_the_secret_that_its_group_attested(chain):
    period, other_period = chain.append_block().credit_periods[:2]
    receipt, other = create_receipt(chain, period, 0b01), create_receipt(chain, period, 0b10, secret=DIGESTS[1])
    invalid_receipts = [
        create_receipt(chain, period, 1, missing_signer_count=1),
        create_receipt(chain, period, 1 << 16),
        create_receipt(chain, period, 1 << 120 | 1),
        replace(receipt, attestation=None),
        replace(receipt, attestation=create_receipt(chain, other_period, 1).attestation),
        replace(receipt, tally=other.tally),
        replace(other, attestation=receipt.attestation),
    ]
    assert not any(map(chain.is_accepted, invalid_receipts))
    assert sum(chain.append_block(receipt).credits) == 1
    assert not chain.is_accepted(other)
    further = replace(create_receipt(chain, period, 0b10), attestation=None)
    assert chain.is_accepted(further) and chain.is_accepted(sign_receipt(chain.genesis.run_id, further, bytes(32)))
    assert not chain.is_accepted(sign_receipt(chain.genesis.run_id, further, bytes(range(32))))


def sign_tally(chain, period, tally):
    receipt = replace(create_receipt(chain, period, 0), tally=tally)
    return sign_receipt(chain.genesis.run_id, receipt, bytes(32))


@pytest.fixture
def long_period(chain, monkeypatch):
    monkeypatch.setattr(credit, "count_period_epochs", lambda assignment: 7)
    for _ in range(7):
        chain.append_block()
    return chain.state.credit_periods[0]


def test_tally_credits_exactly_the_listed_updates_of_partial_members(chain, long_period):
    period = long_period
    masks = {0: 0b1111111, 1: 0b0000011, 2: 0b1100011, 3: 0b0010000}
    receipt = sign_tally(chain, period, create_tally(period, masks))
    assert receipt.tally.ranges == ((0, 2, 1, 2), (5, 7, 2), (4, 5, 3))
    state = chain.append_block(receipt, receipt)
    assert state.credit_periods[0].credited[:4] == tuple(masks.values())
    assert [state.credits[node_id] for node_id in period.members[:4]] == [7, 2, 4, 1] and sum(state.credits) == 14


def test_tally_of_fragmented_results_lists_a_valid_part_of_them(chain, long_period):
    period = long_period
    tally = create_tally(period, dict.fromkeys(range(len(period.members)), 0b1011101))
    assert set(chain.append_block(sign_tally(chain, period, tally)).credit_periods[0].credited) == {0b0011100}


def test_padded_tally_is_refused(chain, long_period):
    period = long_period
    member_count = len(period.members)
    ranges = [(0, 8, 0), (3, 3, 0), (4, 2, 0), (0, 2**30, 0), (0, 1, member_count), (0, 1, *[0] * (member_count + 1))]
    tallies = [Tally(b"\1", (item,)) for item in ranges] + [Tally(bytes(100), ((0, 1, 0),))]
    assert not any(chain.is_accepted(sign_tally(chain, period, tally)) for tally in tallies)
    assert chain.is_accepted(sign_tally(chain, period, Tally(b"\1", ((0, 1, 1),))))


@pytest.mark.parametrize(
    "tally",
    [Tally(b"", ((0, 6, 1, 1),)), Tally(b"", ((0, 4, 1), (3, 6, 1))), Tally(b"\1", ((0, 6, 0),))],
    ids=["one range", "overlapping ranges", "complete member"],
)
def test_tally_that_lists_an_update_twice_is_refused(chain, long_period, tally):
    assert not chain.is_accepted(sign_tally(chain, long_period, tally))


def test_receipt_for_several_late_members_precedes_joins_but_one_for_a_single_member_does_not(chain):
    periods = chain.append_block().credit_periods[:2]
    state = chain.append_block(*(create_receipt(chain, period, 0b1) for period in periods))
    single, several = (create_receipt(chain, *item) for item in zip(periods, (0b11, 0b111), strict=True))
    urgent_join, join = map(chain.create_join, ("first", "second"))
    assert sort_by_priority(state, [single, urgent_join, join, several]) == [urgent_join, several, join, single]


def test_omitted_update_earns_credit_once_a_later_one_is_merged(chain):
    assert chain.append_block(is_empty=True).credit_periods == ()
    period = chain.append_block().credit_periods[0]
    assert chain.append_block(create_receipt(chain, period, 1)).credits[period.members[0]] == 2


def test_many_groups_credit_every_update_once_with_few_receipts_per_block(create_chain):
    chain = create_chain(
        64, group_count=16, max_hostile_fraction=0.0, era_epochs=20, final_epoch=50, traffic_fraction=1.0
    )
    receipt_counts, start_epoch = [], sum(not assignment.has_task for assignment in chain.state.assignments)
    while not (state := chain.state).is_finished:
        due = [period for period in state.credit_periods if period.claim_epoch == state.epoch]
        if any(period.claim_epoch >= state.epoch for period in state.credit_periods):  # Later blocks await audits.
            receipt_counts.append(len(due))
        receipts = [create_receipt(chain, period, 0b1111) for period in due]
        view = VIEWS_PER_ROUND * ((state.epoch - start_epoch) % 7 == 3)  # The last task is merged.
        chain.append_block(*receipts, view=view, is_empty=view > 0 or not state.assignments[0].has_task)
    assert set(state.credits) == {50}
    assert (sorted(receipt_counts)[len(receipt_counts) // 2], max(receipt_counts)) == (2, 4)


def test_result_of_another_task_neither_bans_its_signer_nor_adds_to_an_attestation(chain):
    assignment, topic = chain.append_block().recent[0].assignment, Topic(Kind.ATTEST, 1)
    members, sibling_task_id = assignment.era.groups[0], replace(assignment, base_hash=DIGESTS[1]).task_id
    attestation = chain.create_certificate(topic, DIGESTS[0], members, members[:-1], assignment.task_id)
    signature = chain.sign_vote(members[-1], topic, DIGESTS[1] + sibling_task_id)
    assert not chain.is_accepted(FalseResult(members[-1], DIGESTS[1], signature, attestation))
    verifier = chain.rules.create_verifier(chain.state)
    assert verifier.verify_attestation(assignment, attestation)
    assert not verifier.verify_attestation(
        assignment, chain.create_certificate(topic, DIGESTS[0], members, members, sibling_task_id)
    )


@pytest.mark.parametrize("kind", list(Kind))
def test_two_signatures_are_an_offence_only_in_consensus(chain, kind):
    state = chain.append_block(create_equivocation(chain, Topic(kind, 1), DIGESTS))
    assert tuple(state.banned) == ((3,) if kind in (Kind.PROPOSE, Kind.PREPARE, Kind.COMMIT) else ())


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
    assert set(chain.append_block(create_forgery(chain, case)).banned) == (set(case.members[:4]))


def test_forgery_of_a_removed_key_is_recorded(chain_with_jury):
    chain, case = chain_with_jury, chain_with_jury.state.audits.pending[0]
    removal = steer_chain(chain, RemoveKey(chain.state.get_key_hash(case.members[0])))
    assert chain.append_block(removal, *create_verdicts(chain, case, is_valid=False)).audits.alarms
    assert chain.state.banned[case.members[0]].offence == "removal"
    assert chain.append_block(create_forgery(chain, case)).banned[case.members[0]].offence == "forgery"


def test_offence_after_a_removal_voids_the_open_credit_once(chain):
    key_hash = chain.state.get_key_hash(3)
    for _ in range(30):
        chain.append_block()
    chain.append_block(steer_chain(chain, RemoveKey(key_hash)))
    assert list(iterate_owned_tasks(chain.state, key_hash))
    evidence = create_equivocation(chain, Topic(Kind.PREPARE, 1), DIGESTS)
    state = chain.append_block(evidence)
    assert state.banned[3].offence == "equivocation" and not list(iterate_owned_tasks(state, key_hash))
    assert not chain.is_accepted(evidence)


def test_verdicts_that_name_different_updates_raise_no_alarm(chain_with_jury):
    chain, case = chain_with_jury, chain_with_jury.state.audits.pending[0]
    verdicts = [
        chain.sign_operation(Verdict(node_id, case.epoch, case.group, Mismatch(node_id, bytes(32), bytes(8)), b""))
        for node_id in case.auditors
    ]
    audits = chain.append_block(*verdicts).audits
    assert (len(audits.pending[0].mismatches), audits.alarms) == (len(verdicts), ())


def test_audits_cover_every_update_once_in_runs_that_end_with_the_era(create_chain):
    chain = create_chain(audit_fraction=1, audit_run_epochs=4, era_epochs=6)
    for _ in range(12 + SAMPLING_DELAY_EPOCHS):
        state = chain.append_block()
    runs = [(case.first_epoch, case.epoch) for case in state.audits.pending if case.group == 0]
    assert runs == [(1, 4), (5, 6), (7, 10), (11, 12)]


def test_jury_dismisses_a_false_accusation_and_its_author_is_banned(chain_with_jury):
    chain, case = chain_with_jury, chain_with_jury.state.audits.pending[0]
    state = chain.append_block(*create_verdicts(chain, case, is_valid=True), create_forgery(chain, case))
    assert (state.audits.alarms, state.audits.passed_count, len(case.accusers)) == ((), 1, 1)
    assert state.banned == {case.accusers[0]: ("false_accusation", state.epoch)}


def test_audit_backlog_is_bounded_without_any_verdict(create_chain):
    chain = create_chain(audit_fraction=1.0, audit_run_epochs=1, era_epochs=4)
    pending_counts = [len(chain.append_block().audits.pending) for _ in range(80)]
    assert max(pending_counts) == MAX_PENDING_CASES
    assert chain.state.audits.abandoned_count > 0 == chain.state.audits.dropped_count
