"""The audit schedule with silent and departing auditors."""

import random

import pytest

from loom_mesh.chain.audit_cases import MAX_DRAW_COUNT, MAX_PENDING_CASES, MIN_DEADLINE_EPOCHS
from loom_mesh.chain.records import Verdict

GOSSIP = {"group_count": 2, "max_direct_group_count": 0, "max_hostile_fraction": 0.0}
MERGE_CASE_EPOCHS = (1 + MAX_DRAW_COUNT) * MIN_DEADLINE_EPOCHS


def create_approval(chain, case, node_id):
    return chain.sign_operation(Verdict(node_id, case.epoch, case.role, None, b""))


def list_merge_cases(state):
    return [case for case in state.audits.pending if case.merge_role]


def find_case(state, case):
    return next((item for item in state.audits.pending if (item.epoch, item.role) == (case.epoch, case.role)), None)


@pytest.mark.parametrize("is_merge", [True, False], ids=["merge", "run"])
def test_replacement_auditor_has_given_no_verdict_on_the_case(create_chain, is_merge):
    for node_count in range(8, 16):
        chain = create_chain(node_count, **GOSSIP, audit_fraction=1.0, audit_run_epochs=1, era_epochs=1000)
        chain.append_block()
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


def test_every_sampled_merge_is_pending_or_has_raised_an_alarm(create_chain):
    chain = create_chain(**GOSSIP, audit_fraction=1.0, audit_run_epochs=1024, era_epochs=1000)
    chain.append_block()
    for sampled_count in range(1, MERGE_CASE_EPOCHS + 20):
        state = chain.append_block()
        assert len(list_merge_cases(state)) == min(sampled_count, MERGE_CASE_EPOCHS)
        assert len(list_merge_cases(state)) + state.audits.dropped_count == sampled_count


def test_three_silent_auditors_of_ten_stop_no_sampling_and_raise_no_alarm(create_chain):
    chain = create_chain(10, **GOSSIP, audit_fraction=1.0, audit_run_epochs=50, era_epochs=1000)
    silent_nodes = {*chain.state.assignments[0].era.groups[0][:2], chain.state.assignments[0].era.groups[1][0]}
    pending_counts = []
    chain.append_block()
    for _ in range(200):
        owed = [(case, node_id) for case in chain.state.audits.pending for node_id in case.auditors]
        state = chain.append_block(*(create_approval(chain, *item) for item in owed if item[1] not in silent_nodes))
        assert list_merge_cases(state)[-1].epoch == state.epoch - 1
        pending_counts.append(len(list_merge_cases(state)))
    assert max(pending_counts) > 8 and chain.state.audits.dropped_count == 0


def test_pending_merges_leave_the_limit_of_pending_runs_unchanged(create_chain):
    chain = create_chain(**GOSSIP, audit_fraction=1.0, audit_run_epochs=3, era_epochs=1000)
    while not (state := chain.append_block()).audits.dropped_count:
        pass
    assert len(state.audits.pending) - len(list_merge_cases(state)) == MAX_PENDING_CASES


def run_with_churn(chain, epoch_seconds, epoch_count):
    """Replace 30% of the nodes per hour. A tenth of them is silent."""
    generator, node_count = random.Random(0), len(chain.keys)
    keys = {key.public_key: key for key in chain.keys}
    silent_keys = set(list(keys)[::10])
    for _ in range(epoch_count):
        state, operations = chain.state, []
        for case in state.audits.pending:
            for node_id in case.auditors:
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
    assert chain.state.audits.passed_count >= 350 and chain.state.audits.dropped_count == 0


@pytest.mark.xfail(strict=True, reason="A leader that withholds its block gets the sample of merges drawn again.")
def test_sample_of_merges_does_not_depend_on_the_view_of_the_next_block(create_chain):
    chain = create_chain(**GOSSIP, audit_fraction=0.5)
    for _ in range(16):
        states = [chain.rules.apply_entry(chain.state, chain.create_entry(view=view)) for view in (0, 1)]
        first, second = ([(case.epoch, case.role) for case in list_merge_cases(state)] for state in states)
        assert first == second
        chain.append_block()
