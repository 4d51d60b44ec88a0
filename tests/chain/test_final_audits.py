"""After the last task, no single auditor delays the end of a large run."""

import pytest

from loom_mesh.chain import audit_cases
from loom_mesh.chain.audit_cases import AUDITOR_COUNT, JURY_SIZE, SAMPLING_DELAY_EPOCHS
from loom_mesh.chain.credit import is_settled
from loom_mesh.chain.thresholds import compute_tail_probability
from tests.chain.test_audit_cases import create_approval
from tests.chain.test_credit_and_bans import create_receipt, create_verdicts

NODE_COUNT, HOSTILE_COUNT = 160, 24


def append_block(chain, *operations):
    periods = (period for period in chain.state.credit_periods if period.claim_epoch == chain.state.epoch)
    receipts = [create_receipt(chain, period, (1 << len(period.members)) - 1) for period in periods]
    return chain.append_block(*receipts, *operations, is_empty=not chain.state.assignments[0].has_task)


@pytest.fixture
def start_chain(create_chain, monkeypatch):
    """Return a function that trains to the end. Only the first run of group 0 is sampled."""
    sample_runs = audit_cases._sample_runs
    monkeypatch.setattr(audit_cases, "_sample_merges", lambda *_: [])
    monkeypatch.setattr(
        audit_cases,
        "_sample_runs",
        lambda *arguments: [case for case in sample_runs(*arguments) if case.group == 0 and case.first_epoch < 9],
    )

    def start(final_epoch, node_count=NODE_COUNT):
        chain = create_chain(node_count, group_count=2, audit_fraction=1.0, audit_run_epochs=8, final_epoch=final_epoch)
        while chain.state.trained_epoch_count < final_epoch or not chain.state.audits.pending:
            assert not chain.state.is_finished
            append_block(chain)
        return chain

    return start


@pytest.mark.parametrize("final_epoch", [4, 12 + SAMPLING_DELAY_EPOCHS], ids=["last run", "earlier run"])
def test_run_ends_although_half_of_the_auditors_are_silent(start_chain, final_epoch):
    chain = start_chain(final_epoch)
    (case,) = chain.state.audits.pending
    state = append_block(chain, *(create_approval(chain, case, node_id) for node_id in case.auditors[::2]))
    assert (state.audits.pending, state.audits.passed_count) == ((), 1)
    assert any(append_block(chain).is_finished for _ in range(8))


def test_attackers_approve_a_final_case_less_often_than_they_form_a_pair(start_chain):
    chain = start_chain(4)
    (case,) = chain.state.audits.pending
    jurors = iter(case.auditors)
    while chain.state.audits.pending:
        append_block(chain, create_approval(chain, case, next(jurors)))
    approval_count = JURY_SIZE - len(list(jurors))
    pair_probability = compute_tail_probability(NODE_COUNT, HOSTILE_COUNT, AUDITOR_COUNT, AUDITOR_COUNT)
    assert compute_tail_probability(NODE_COUNT, HOSTILE_COUNT, JURY_SIZE, approval_count) < pair_probability / 9


@pytest.mark.parametrize("is_valid", [True, False])
def test_contested_final_case_needs_the_threshold_of_a_jury(start_chain, is_valid):
    chain = start_chain(4)
    (case,) = chain.state.audits.pending
    append_block(chain, create_verdicts(chain, case, is_valid=not is_valid)[0])
    *verdicts, last_verdict = create_verdicts(chain, case, is_valid)[1 : case.threshold + 1]
    assert len(verdicts) >= case.uncontested_threshold and append_block(chain, *verdicts).audits.pending
    state = append_block(chain, last_verdict)
    assert (state.audits.passed_count, len(state.audits.alarms)) == (is_valid, not is_valid)
    assert tuple(state.banned) == case.auditors[:is_valid]


def test_final_jury_that_misses_its_deadline_is_drawn_again(start_chain):
    chain = start_chain(4)
    (first_case,) = chain.state.audits.pending
    while (case := append_block(chain).audits.pending[0]).draw_count == 1:
        pass
    assert case.auditors != first_case.auditors and case.uncontested_threshold == first_case.uncontested_threshold > 0


def test_mesh_with_fewer_outsiders_than_jurors_keeps_its_pair(start_chain):
    (case,) = start_chain(4, node_count=2 * JURY_SIZE - 2).state.audits.pending
    assert len(case.auditors) == AUDITOR_COUNT


def test_cases_keep_their_pairs_if_their_juries_would_overlap(create_chain, monkeypatch):
    monkeypatch.setattr(audit_cases, "_sample_merges", lambda *_: [])
    chain = create_chain(NODE_COUNT, group_count=2, audit_fraction=1.0, final_epoch=4)
    while not (cases := append_block(chain).audits.pending):
        assert not chain.state.is_finished
    assert [len(case.auditors) for case in cases] == [AUDITOR_COUNT] * 2


def test_run_ends_without_waiting_for_a_replay_once_its_weights_and_credit_are_final(start_chain, request):
    chain = start_chain(4)
    for _ in range(32):
        if append_block(chain).is_finished:
            break
    assert all(is_settled(period, chain.state.epoch) for period in chain.state.credit_periods)
    reason = "the run waits for the replay of a sampled audit, which takes up to an era"
    request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))
    assert chain.state.is_finished
