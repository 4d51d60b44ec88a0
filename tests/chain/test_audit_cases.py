"""The audit schedule with silent and departing auditors."""

import random

import pytest

from loom_mesh.chain import audit_cases
from loom_mesh.chain.audit_cases import MAX_DRAW_COUNT, MAX_PENDING_CASES, MIN_DEADLINE_EPOCHS, SAMPLING_DELAY_EPOCHS
from loom_mesh.chain.records import Verdict
from tests.chain.test_credit_and_bans import create_receipt

GOSSIP = {"group_count": 2, "max_direct_group_count": 0, "max_hostile_fraction": 0.0}
MERGE_CASE_EPOCHS = (1 + MAX_DRAW_COUNT) * MIN_DEADLINE_EPOCHS


def create_approval(chain, case, node_id):
    return chain.sign_operation(Verdict(node_id, case.epoch, case.role, None, b""))


def append_unsampled_blocks(chain):
    for _ in range(SAMPLING_DELAY_EPOCHS):
        chain.append_block()


def list_merge_cases(state):
    return [case for case in state.audits.pending if case.merge_role]


def count_undecided_cases(state):
    return state.audits.dropped_count + state.audits.abandoned_count


def find_case(state, case):
    return next((item for item in state.audits.pending if (item.epoch, item.role) == (case.epoch, case.role)), None)


@pytest.mark.parametrize("is_merge", [True, False], ids=["merge", "run"])
def test_replacement_auditor_has_given_no_verdict_on_the_case(create_chain, is_merge):
    for node_count in range(8, 16):
        chain = create_chain(node_count, **GOSSIP, audit_fraction=1.0, audit_run_epochs=1, era_epochs=1000)
        append_unsampled_blocks(chain)
        case = chain.append_block().audits.pending[0]
        if not is_merge:
            chain.append_block(*(create_approval(chain, case, node_id) for node_id in case.auditors))
            case = chain.state.audits.pending[0]
        assert bool(case.merge_role) == is_merge
        approver, leaver = case.auditors
        approval = create_approval(chain, case, approver)
        chain.append_block(approval)
        while leaver in find_case(chain.state, case).auditors:
            chain.append_block(chain.create_departure(leaver))
            assert not chain.is_accepted(approval)
        (replacement,) = find_case(chain.state, case).auditors
        assert find_case(chain.append_block(create_approval(chain, case, replacement)), case) is None


def test_every_sampled_merge_is_pending_or_has_a_notice(create_chain):
    chain = create_chain(**GOSSIP, audit_fraction=1.0, audit_run_epochs=1024, era_epochs=1000)
    append_unsampled_blocks(chain)
    for sampled_count in range(1, MERGE_CASE_EPOCHS + 20):
        state = chain.append_block()
        assert len(list_merge_cases(state)) == min(sampled_count, MERGE_CASE_EPOCHS)
        assert len(list_merge_cases(state)) + state.audits.abandoned_count == sampled_count


def test_three_silent_auditors_of_ten_stop_no_sampling_and_raise_no_alarm(create_chain):
    chain = create_chain(10, **GOSSIP, audit_fraction=1.0, audit_run_epochs=50, era_epochs=1000)
    silent_nodes = {*chain.state.assignments[0].era.groups[0][:2], chain.state.assignments[0].era.groups[1][0]}
    pending_counts = []
    append_unsampled_blocks(chain)
    for _ in range(200):
        owed = [(case, node_id) for case in chain.state.audits.pending for node_id in case.auditors]
        state = chain.append_block(*(create_approval(chain, *item) for item in owed if item[1] not in silent_nodes))
        assert list_merge_cases(state)[-1].epoch == state.epoch - SAMPLING_DELAY_EPOCHS
        pending_counts.append(len(list_merge_cases(state)))
    assert max(pending_counts) > 8 and count_undecided_cases(chain.state) == 0


def test_pending_merges_leave_the_limit_of_pending_runs_unchanged(create_chain):
    chain = create_chain(**GOSSIP, audit_fraction=1.0, audit_run_epochs=3, era_epochs=1000)
    while not count_undecided_cases(state := chain.append_block()):
        pass
    assert len(state.audits.pending) - len(list_merge_cases(state)) == MAX_PENDING_CASES
    assert state.audits.dropped_count == 0 and state.audits.abandoned_epochs


def run_with_churn(chain, epoch_seconds, epoch_count):
    """Replace 30% of the nodes per hour. A tenth of them is silent. Only a merger can supply the inputs."""
    generator, node_count = random.Random(0), len(chain.keys)
    keys = {key.public_key: key for key in chain.keys}
    silent_keys, mergers_by_case = set(list(keys)[::10]), {}
    for _ in range(epoch_count):
        state, operations = chain.state, []
        for case in state.audits.pending:
            mergers = mergers_by_case.setdefault((case.epoch, case.role), set(case.members[: case.merger_count]))
            has_inputs = not (case.merge_role and mergers.isdisjoint(state.registry))
            for node_id in case.auditors * has_inputs:
                if chain.keys[node_id].public_key not in silent_keys:
                    operations.append(create_approval(chain, case, node_id))
        members = sorted(set(state.registry) & set(state.assignments[-1].registry))
        if leavers := [node_id for node_id in members if generator.random() < 0.3 * epoch_seconds / 3600]:
            operations.append(chain.create_departure(*leavers))
        for _ in range(node_count - len(state.registry)):
            key = chain.create_key(name := f"newcomer{len(keys)}")
            silent_keys.update([key.public_key] * (len(keys) % 10 == 0))
            keys[key.public_key] = key
            operations.append(chain.create_join(name))
        chain.keys = [keys[account.identity.public_key] for account in chain.append_block(*operations).accounts]
    assert len(keys) - node_count >= 0.2 * node_count * epoch_count * epoch_seconds / 3600


@pytest.mark.parametrize("epoch_seconds", [42, 240])
def test_silent_auditors_and_churn_drop_no_merge(create_chain, epoch_seconds):
    """These 400 epochs sample as many merges as 40,000 at the default `audit_fraction`."""
    chain = create_chain(256, audit_fraction=1.0, audit_run_epochs=1024, era_epochs=1000)
    run_with_churn(chain, epoch_seconds, 400)
    assert chain.state.audits.passed_count >= 350 and count_undecided_cases(chain.state) == 0


def test_churn_in_groups_of_one_node_raises_no_alarm(create_chain, monkeypatch):
    monkeypatch.setattr(audit_cases, "_sample_runs", lambda *_: [])  # Those of 64 groups would exceed their limit.
    chain = create_chain(64, max_hostile_fraction=0.0, audit_fraction=1.0, audit_run_epochs=1024, era_epochs=1000)
    run_with_churn(chain, 42, 400)
    audits = chain.state.audits
    assert audits.passed_count >= 300 and audits.abandoned_epochs and audits.dropped_count == 0


@pytest.mark.xfail(strict=True, reason="A leader that withholds its block gets the sample of merges drawn again.")
def test_sample_of_merges_does_not_depend_on_the_view_of_the_next_block(create_chain):
    chain = create_chain(**GOSSIP, audit_fraction=0.5)
    append_unsampled_blocks(chain)
    for _ in range(16):
        states = [chain.rules.apply_entry(chain.state, chain.create_entry(view=view)) for view in (0, 1)]
        first, second = ([(case.epoch, case.role) for case in list_merge_cases(state)] for state in states)
        assert first == second
        chain.append_block()


def test_sample_does_not_depend_on_the_view_of_the_parent(create_chain):
    """A leader reveals its beacon signature once it has locked the parent, which attackers may still replace."""
    chain = create_chain(**GOSSIP, audit_fraction=0.5, audit_run_epochs=1)
    append_unsampled_blocks(chain)
    for _ in range(16):
        state, samples = chain.state, []
        for view in (1, 0):
            chain.state = state
            parent = chain.append_block(view=view)
            audits = chain.rules.apply_entry(parent, chain.create_entry()).audits
            samples.append([(case.epoch, case.role) for case in audits.pending if case.epoch == audits.sampled_epoch])
        assert samples[0] == samples[1]


@pytest.mark.parametrize("is_merge", [True, False], ids=["merge", "run"])
@pytest.mark.parametrize("leader_index", range(3))
def test_leaders_that_withhold_their_blocks_do_not_hide_forgeries(create_chain, is_merge, leader_index):
    """Group 0 forges only if a known later leader is hostile, and hostile leaders withhold a block that samples it."""
    audit_fraction, hostile_nodes = 0.3, range(3)
    chain = create_chain(**GOSSIP, audit_fraction=audit_fraction, audit_run_epochs=1, era_epochs=1000)
    forged_epochs, sampled_epochs = set(), set()

    def list_sampled_forgeries(view):
        pending = chain.rules.apply_entry(chain.state, chain.create_entry(view=view)).audits.pending
        cases = (case for case in pending if (case.merge_role if is_merge else case.role == 0))
        return {case.epoch for case in cases} & forged_epochs - sampled_epochs

    for _ in range(600):
        state, view = chain.state, 0
        if state.assignments[leader_index].leader in hostile_nodes:
            forged_epochs.add(state.epoch)
        while list_sampled_forgeries(view) and state.assignments[0].get_leader(view) in hostile_nodes:
            view += 1
        sampled_epochs |= list_sampled_forgeries(view)
        owed = [(case, node_id) for case in state.audits.pending for node_id in case.auditors]
        chain.append_block(*(create_approval(chain, *item) for item in owed), view=view)
    assert len(sampled_epochs) >= 0.55 * audit_fraction * len(forged_epochs) > 5


def test_leaders_that_withhold_every_sample_leave_the_configured_share(create_chain):
    audit_fraction, hostile_nodes, epoch_count = 0.3, range(5), 800
    settings = {"max_hostile_fraction": 0.32, "max_direct_group_count": 0, "audit_run_epochs": 1024, "era_epochs": 1000}
    chain = create_chain(audit_fraction=audit_fraction, **settings)
    sampled_epochs = set()

    def list_samples(view):
        state = chain.rules.apply_entry(chain.state, chain.create_entry(view=view))
        return {case.epoch for case in list_merge_cases(state)} - sampled_epochs

    for _ in range(epoch_count):
        state, view = chain.state, 0
        while state.assignments[0].get_leader(view) in hostile_nodes and list_samples(view):
            view += 1
        owed = [(case, node_id) for case in state.audits.pending for node_id in case.auditors]
        state = chain.append_block(*(create_approval(chain, *item) for item in owed), view=view)
        sampled_epochs.update(case.epoch for case in list_merge_cases(state))
    assert len(sampled_epochs) >= audit_fraction * epoch_count


def test_run_finishes_only_once_its_last_task_is_sampled(create_chain):
    chain = create_chain(**GOSSIP, audit_fraction=1.0, final_epoch=3)
    sampled = []
    while not chain.state.is_finished:
        periods = (period for period in chain.state.credit_periods if period.claim_epoch == chain.state.epoch)
        receipts = [create_receipt(chain, period, (1 << len(period.members)) - 1) for period in periods]
        owed = [(case, node_id) for case in chain.state.audits.pending for node_id in case.auditors]
        sampled += [(case.epoch, case.role) for case in chain.state.audits.pending if case.auditors]
        approvals = (create_approval(chain, *item) for item in owed)
        chain.append_block(*receipts, *approvals, is_empty=not chain.state.assignments[0].has_task)
    assert [(epoch, min(role, 2)) for epoch, role in sampled] == [(1, 2), (2, 2), (3, 2), (3, 0), (3, 1)]
