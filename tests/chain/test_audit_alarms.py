"""Which cases end in an alarm, and which in a notice. See journal/audit-alarms.md."""

import pytest

from loom_mesh.chain import audit_cases
from loom_mesh.chain.absence import EVICTION_MISS_COUNT
from loom_mesh.chain.audit_cases import JURY_SIZE, MAX_DRAW_COUNT, is_unserved_report_due
from loom_mesh.chain.records import Mismatch, MissingInputs, Verdict
from tests.chain.test_audit_cases import GOSSIP, create_approval

GROUPS_OF_ONE = {"node_count": 6, "max_hostile_fraction": 0.0, "max_fan_in": 3}
LARGE_GROUPS = {"node_count": 64, "group_count": 2, "max_direct_group_count": 0}


@pytest.fixture
def start_case(create_chain, monkeypatch):
    """Return a function that builds a chain up to the first case with `is_selected`. No other case is sampled."""

    def start(is_selected, **settings):
        sample_cases, selected = audit_cases._sample_cases, []

        def sample_one_case(state, *arguments):
            selected[:] = selected or [case for case in sample_cases(state, *arguments) if is_selected(case)][:1]
            return [case for case in selected if case.epoch > state.audits.sampled_epoch]

        monkeypatch.setattr(audit_cases, "_sample_cases", sample_one_case)
        chain = create_chain(**{"audit_fraction": 1.0, "audit_run_epochs": 1, "era_epochs": 1000} | settings)
        while not chain.append_block().audits.pending:
            pass
        return chain

    return start


def is_merge(case):
    return bool(case.merge_role)


def is_run(case):
    return not case.merge_role


def get_case(chain):
    (case,) = chain.state.audits.pending
    return case


def create_report(chain, node_id, reason):
    case = get_case(chain)
    return chain.sign_operation(Verdict(node_id, case.epoch, case.role, None, b"", missing_inputs=reason))


def create_accusation(chain, node_id):
    case = get_case(chain)
    mismatch = Mismatch(case.epoch, bytes(32), bytes(8))
    return chain.sign_operation(Verdict(node_id, case.epoch, case.role, mismatch, b""))


def advance_to_next_draw(chain):
    deadline_epoch = get_case(chain).deadline_epoch
    while chain.append_block().epoch < deadline_epoch:
        pass
    return get_case(chain)


def remove_nodes(chain, node_ids):
    while leavers := set(node_ids) & set(chain.state.registry):
        chain.append_block(chain.create_departure(*leavers))


def report_until_it_counts(chain, juror):
    """The jury has just been drawn, and its threshold is 1."""
    report = create_report(chain, juror, MissingInputs.UNSERVED)
    assert not chain.is_accepted(report)
    while not chain.append_block(report).audits.pending[0].is_unserved:
        pass
    assert not chain.is_accepted(report)


def report_until_the_end(chain, missing_report_count=0):
    """No juror gets the inputs. Return the numbers of alarms and of notices."""
    while chain.state.audits.pending:
        case = get_case(chain)
        count = case.threshold - missing_report_count - len(case.unserved_jurors)
        jurors = [item for item in case.auditors if is_unserved_report_due(case, item, chain.state.epoch)][:count]
        chain.append_block(*(create_report(chain, node_id, MissingInputs.UNSERVED) for node_id in jurors))
    return chain.state.audits.dropped_count, len(chain.state.audits.abandoned_epochs)


@pytest.mark.parametrize("decider_index", [0, 1], ids=["late auditor", "further auditor"])
def test_valid_verdict_outlasts_the_deadline_of_a_slow_auditor(start_case, decider_index):
    chain = start_case(is_run, **GOSSIP, era_epochs=16)
    approver, slow_auditor = get_case(chain).auditors
    chain.append_block(create_approval(chain, get_case(chain), approver))
    case = advance_to_next_draw(chain)
    assert case.verdict_authors == (approver,) and case.auditors[0] == slow_auditor and len(set(case.drawn_nodes)) == 3
    audits = chain.append_block(create_approval(chain, case, case.auditors[decider_index])).audits
    assert (audits.pending, audits.passed_count) == ((), 1)


@pytest.mark.parametrize("is_selected", [is_run, is_merge])
def test_silent_auditors_cause_only_a_notice(start_case, is_selected):
    chain = start_case(is_selected, **GOSSIP, era_epochs=16)
    while chain.append_block().audits.pending:
        pass
    assert (chain.state.audits.dropped_count, chain.state.audits.abandoned_epochs) == (0, (1,))


def test_false_accusation_before_absent_jurors_causes_only_a_notice(start_case):
    chain = start_case(is_run, **GOSSIP, era_epochs=4)
    chain.append_block(create_accusation(chain, get_case(chain).auditors[0]))
    while chain.append_block().audits.pending:
        pass
    audits = chain.state.audits
    assert (audits.alarms, audits.dropped_count, audits.abandoned_epochs) == ((), 0, (1,))


@pytest.mark.parametrize("is_forged", [False, True])
def test_second_jury_decides_although_half_of_the_jurors_are_absent(start_case, is_forged):
    chain = start_case(is_run, node_count=400, era_epochs=4)
    chain.append_block(create_accusation(chain, accuser := get_case(chain).auditors[0]))
    assert 2 * get_case(chain).threshold > len(get_case(chain).auditors) == JURY_SIZE
    case = advance_to_next_draw(chain)
    present = case.auditors[::2]
    verdicts = (create_accusation(chain, item) if is_forged else create_approval(chain, case, item) for item in present)
    state = chain.append_block(*verdicts)
    assert (state.audits.pending, len(state.audits.alarms), accuser in state.banned) == ((), is_forged, not is_forged)


@pytest.mark.parametrize(("missing_report_count", "expected"), [(0, (1, 0)), (1, (0, 1))])
def test_withheld_inputs_raise_an_alarm_at_the_threshold_of_a_jury(start_case, missing_report_count, expected):
    chain = start_case(is_merge, **LARGE_GROUPS)
    assert report_until_the_end(chain, missing_report_count) == expected and chain.state.banned == {}


def test_inputs_that_arrive_after_the_reports_pass_the_merge(start_case):
    chain = start_case(is_merge, **GROUPS_OF_ONE)
    juror = advance_to_next_draw(chain).auditors[0]
    report_until_it_counts(chain, juror)
    audits = chain.append_block(create_approval(chain, get_case(chain), juror)).audits
    assert (audits.pending, audits.passed_count, audits.dropped_count) == ((), 1, 0)


@pytest.mark.parametrize(("leaver_count", "expected"), [(1, (0, 1)), (0, (1, 0))])
def test_departure_of_the_only_merger_after_the_draw_of_the_jury_causes_only_a_notice(
    start_case, leaver_count, expected
):
    chain = start_case(is_merge, **GROUPS_OF_ONE)
    remove_nodes(chain, advance_to_next_draw(chain).members[:leaver_count])
    assert report_until_the_end(chain) == expected


def test_crash_of_the_only_merger_just_before_the_jury_causes_only_a_notice(start_case):
    chain = start_case(is_merge, **GROUPS_OF_ONE)
    (merger,) = get_case(chain).members
    while chain.state.epoch < get_case(chain).deadline_epoch - 2:
        chain.append_block()
    while merger in chain.state.registry and chain.state.missed_heartbeats.get(merger, 0) < EVICTION_MISS_COUNT:
        chain.append_block(chain.create_attendance(absent=[merger]))
    assert report_until_the_end(chain) == (0, 1)


def test_merger_that_reports_its_own_fault_causes_only_a_notice(start_case):
    chain = start_case(is_merge, **GROUPS_OF_ONE)
    report = create_report(chain, get_case(chain).members[0], MissingInputs.MERGER_FAULT)
    assert not chain.is_accepted(report)
    case = advance_to_next_draw(chain)
    report_until_it_counts(chain, case.auditors[0])
    assert not chain.is_accepted(create_report(chain, case.auditors[0], MissingInputs.MERGER_FAULT))
    chain.append_block(report)
    assert not chain.is_accepted(report) and report_until_the_end(chain) == (0, 1)


def test_restored_merger_reports_its_fault_before_the_jurors_do(start_case):
    chain = start_case(is_merge, **GROUPS_OF_ONE)
    chain.append_block(create_report(chain, advance_to_next_draw(chain).members[0], MissingInputs.MERGER_FAULT))
    assert report_until_the_end(chain) == (0, 1)


@pytest.mark.parametrize(("threshold_multiple", "expected"), [(1, (1, 0)), (3, (0, 1))])
def test_signers_that_leave_do_not_end_their_alarm_while_the_rest_of_the_group_remains(
    start_case, threshold_multiple, expected
):
    chain = start_case(is_merge, **LARGE_GROUPS)
    case = get_case(chain)
    remove_nodes(chain, case.members[: threshold_multiple * case.signer_count])
    assert report_until_the_end(chain) == expected


def test_group_that_leaves_after_the_reports_does_not_end_its_alarm(start_case):
    chain = start_case(is_merge, **GROUPS_OF_ONE)
    report_until_it_counts(chain, advance_to_next_draw(chain).auditors[0])
    remove_nodes(chain, get_case(chain).members)
    assert report_until_the_end(chain) == (1, 0)


@pytest.mark.parametrize(("missing_report_count", "expected"), [(0, (1, 0)), (1, (0, 1))])
def test_contradicting_sketches_raise_an_alarm_although_the_whole_group_leaves(
    start_case, missing_report_count, expected
):
    chain = start_case(is_merge, **LARGE_GROUPS)
    remove_nodes(chain, get_case(chain).members)
    assert not chain.is_accepted(create_report(chain, get_case(chain).auditors[0], MissingInputs.CONTRADICTED))
    for _ in range(MAX_DRAW_COUNT):  # The reports of different juries do not add up.
        case = advance_to_next_draw(chain)
        jurors = case.auditors[: case.threshold - missing_report_count]
        reports = [create_report(chain, node_id, MissingInputs.CONTRADICTED) for node_id in jurors]
        if not chain.append_block(*reports).audits.pending:
            break
        assert not chain.is_accepted(reports[0])
    assert report_until_the_end(chain) == expected and chain.state.banned == {}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nobody may hold the sketch of a named contributor")
def test_withheld_inputs_raise_an_alarm_although_the_whole_group_leaves(start_case):
    chain = start_case(is_merge, **LARGE_GROUPS)
    remove_nodes(chain, get_case(chain).members)
    assert report_until_the_end(chain) == (1, 0)
