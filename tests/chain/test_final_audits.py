"""The audits that are pending after the last task. See journal/end-of-run.md."""

import pytest

from loom_mesh import PROTOCOL_VERSION
from loom_mesh.chain import audit_cases
from loom_mesh.chain.audit_cases import AUDITOR_COUNT, SAMPLING_DELAY_EPOCHS
from loom_mesh.chain.credit import is_settled
from loom_mesh.chain.records import Upgrade
from tests.chain.test_audit_cases import GOSSIP, create_approval
from tests.chain.test_credit_and_bans import create_receipt
from tests.chain.test_steering import create_steering

NODE_COUNT = 160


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

    def start(final_epoch):
        chain = create_chain(NODE_COUNT, group_count=2, audit_fraction=1.0, audit_run_epochs=8, final_epoch=final_epoch)
        while chain.state.trained_epoch_count < final_epoch or not chain.state.audits.pending:
            assert not chain.state.is_finished
            append_block(chain)
        return chain

    return start


@pytest.mark.parametrize("final_epoch", [4, 12 + SAMPLING_DELAY_EPOCHS], ids=["last run", "earlier run"])
def test_valid_verdicts_of_a_pair_end_the_run(start_chain, final_epoch):
    chain = start_chain(final_epoch)
    (case,) = append_block(chain).audits.pending
    assert len(case.auditors) == AUDITOR_COUNT
    state = append_block(chain, *(create_approval(chain, case, node_id) for node_id in case.auditors))
    assert (state.audits.pending, state.audits.passed_count) == ((), 1)
    assert any(append_block(chain).is_finished for _ in range(8))


def test_run_ends_without_waiting_for_a_replay_once_its_weights_and_credit_are_final(start_chain, request):
    chain = start_chain(4)
    for _ in range(32):
        if append_block(chain).is_finished:
            break
    assert all(is_settled(period, chain.state.epoch) for period in chain.state.credit_periods)
    reason = "the run waits for the replay of a sampled audit, which takes up to an era"
    request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))
    assert chain.state.is_finished


@pytest.mark.parametrize("approved_block_count", [0, 20])
def test_upgrade_waits_for_the_audits_of_all_merged_blocks(create_chain, approved_block_count):
    chain, upgrade = create_chain(**GOSSIP, audit_fraction=1.0), Upgrade(PROTOCOL_VERSION + 1, "9.1")
    merge_epochs, run_epochs, task_epochs = set(), set(), set()

    def append_approvals(*operations):
        task_epochs.update([chain.state.epoch + 1] * chain.state.assignments[0].has_task)
        owed = [(case, node_id) for case in chain.state.audits.pending for node_id in case.auditors]
        for case, _ in owed:
            (merge_epochs if case.merge_role else run_epochs).update(case.epochs)
        return append_block(chain, *operations, *(create_approval(chain, *item) for item in owed))

    for _ in range(approved_block_count):
        append_approvals()
    append_approvals(
        *(chain.create_presence(node_id, protocol_version=upgrade.protocol_version) for node_id in range(16))
    )
    append_approvals(create_steering(chain, upgrade))
    while not chain.state.is_finished:
        assert chain.state.upgrade is None and chain.state.epoch < approved_block_count + 16
        append_approvals()
    assert (chain.state.upgrade, chain.state.pending_steering, chain.state.audits.pending) == (upgrade, (), ())
    assert merge_epochs == run_epochs == task_epochs
