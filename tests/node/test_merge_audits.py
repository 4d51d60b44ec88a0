"""Audits of gossip rounds in the simulator. A captured group consists of hostile nodes only."""

import pytest
from msgspec.structs import replace

from loom_mesh.audit import merge_auditor
from loom_mesh.audit.merge_auditor import MergeAuditor
from loom_mesh.audit.merge_input_store import MergeInputStore
from loom_mesh.audit.sampled_merge import MergeInput
from loom_mesh.chain import audit_cases
from loom_mesh.chain.parts import merge_slices
from loom_mesh.cli.status import list_alerts
from loom_mesh.exchange import epoch_exchange
from loom_mesh.storage.archive import decode_value
from loom_mesh.sync.history import scan
from loom_mesh.testbed.adversaries.config import AdversaryConfig
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation

GOSSIP = {
    "group_count": 4,
    "max_direct_group_count": 0,
    "max_hostile_fraction": 0.05,
    "era_epochs": 1000,
    "audit_fraction": 1.0,
}
ATTACK_EPOCH = 6
ROUNDS = pytest.mark.parametrize("max_fan_in", [4, 2], ids=["one round", "two rounds"])


def create_simulation(mesh_settings, **settings):
    return Simulation(create_small_config(GOSSIP | mesh_settings, node_count=24, **settings))


def get_state(simulation):
    return simulation.monitor.latest_state


def capture_first_merger(simulation, behavior):
    assignment = get_state(simulation).assignments[0]
    members = assignment.era.groups[assignment.mergers[0]]
    for node_id in members:
        # Their verdicts could sway a jury, since they exceed the hostile bound.
        adversary = AdversaryConfig((behavior, "stall_audits"), start_epoch=ATTACK_EPOCH)
        simulation.replace_adversary(simulation.hosts[node_id], adversary)
    return members


def check_alarm_and_bans(simulation, members):
    assert simulation.run_until(lambda: get_state(simulation).audits.alarms)
    alarm = get_state(simulation).audits.alarms[0]
    assert alarm.members == members and alarm.epoch >= ATTACK_EPOCH
    assert simulation.run_until(lambda: get_state(simulation).banned)
    banned = get_state(simulation).banned
    assert set(banned) <= set(members) and {ban.offence for ban in banned.values()} == {"forgery"}
    assert {violation.invariant for violation in simulation.monitor.records.violations} == {"invalid_merge"}
    return alarm


@pytest.mark.slow
@ROUNDS
def test_forged_merge_raises_an_alarm_and_bans_its_signers(max_fan_in):
    simulation = create_simulation({"max_fan_in": max_fan_in})
    assert check_alarm_and_bans(simulation, capture_first_merger(simulation, "forge_merge")).merge_role


@pytest.mark.slow
@ROUNDS
def test_forged_sketch_under_the_true_commitment_raises_an_alarm_and_bans_its_signers(max_fan_in):
    simulation = create_simulation({"max_fan_in": max_fan_in, "audit_run_epochs": 12})
    members = capture_first_merger(simulation, "forge_under_true_commitment")
    assert not check_alarm_and_bans(simulation, members).merge_role


@pytest.mark.slow
def test_withheld_inputs_raise_an_alarm_and_ban_nobody(monkeypatch):
    monkeypatch.setattr(audit_cases, "MIN_DEADLINE_EPOCHS", 10)  # The case lasts four deadlines.
    monkeypatch.setattr(merge_auditor, "MIN_UNSERVED_BLOCK_COUNT", 3)  # The same share of a deadline.
    simulation = create_simulation({})
    members = capture_first_merger(simulation, "forge_merge_and_withhold")
    assert simulation.run_until(lambda: get_state(simulation).audits.dropped_count >= 3, 3000)
    chain = simulation.monitor.chain
    # They also withhold the inputs of their honest merges. Their restart excuses only those before this epoch.
    first_epoch = simulation.hosts[members[0]].process.core.services.merge_auditor._first_retained_epoch
    assert first_epoch <= ATTACK_EPOCH
    for epoch in range(1, get_state(simulation).epoch):
        before, after = chain[epoch].state.audits, chain[epoch + 1].state.audits
        remaining = {(case.epoch, case.role) for case in after.pending}
        ended = [case for case in before.pending if (case.epoch, case.role) not in remaining]
        attacks = [case for case in ended if case.members == members and case.epoch >= first_epoch]
        assert after.dropped_count - before.dropped_count == len(attacks)
    assert get_state(simulation).banned == {}
    honest_core = next(host.process.core for host in simulation.hosts if not host.adversary)
    assert simulation.run_until(lambda: honest_core.get_status().dropped_audit_count)


def finish_run(simulation, may_abandon_cases=False):
    assert simulation.run_until(lambda: get_state(simulation).is_finished, 3000)
    state = get_state(simulation)
    assert (state.audits.alarms, state.audits.dropped_count, state.banned) == ((), 0, {})
    assert may_abandon_cases or state.audits.abandoned_count == 0
    assert simulation.monitor.records.violations == []
    cases = (case for item in simulation.monitor.chain.values() for case in item.state.audits.pending)
    return {(case.epoch, case.is_jury) for case in cases if case.merge_role}


@pytest.mark.slow
@ROUNDS
def test_churn_raises_no_alarm(max_fan_in):
    settings = {"max_fan_in": max_fan_in, "era_epochs": 16, "final_epoch": 40}
    simulation = create_simulation(settings, churn_per_hour=3.0, outbound_only_fraction=0.5, loss_fraction=0.01)
    assert len(finish_run(simulation)) >= 20


@pytest.mark.slow
def test_honest_mergers_that_all_leave_before_their_audit_raise_no_alarm(monkeypatch):
    monkeypatch.setattr(audit_cases, "MIN_DEADLINE_EPOCHS", 10)
    simulation = create_simulation({"final_epoch": 1})
    for host in simulation.hosts:
        host.has_stalled_audits = True
    assert simulation.run_until(lambda: any(case.merge_role for case in get_state(simulation).audits.pending))
    (case,) = (case for case in get_state(simulation).audits.pending if case.merge_role)
    for node_id in case.members:
        simulation.request_leave(simulation.hosts[node_id])
    assert simulation.run_until(lambda: not any(simulation.hosts[node_id].is_running for node_id in case.members))
    for host in simulation.hosts:
        host.has_stalled_audits = False
    assert simulation.run_until(lambda: get_state(simulation).is_finished, 3000)
    assert get_state(simulation).banned == {}
    assert get_state(simulation).audits.dropped_count == 0
    core = next(host.process.core for host in simulation.hosts if host.is_running)
    assert simulation.run_until(lambda: core.get_status().abandoned_audit_epochs)
    assert [label for label, text in list_alerts(core.get_status()) if f"epoch {case.epoch} " in text] == ["Audit"]


def start_single_case(monkeypatch, merge_index, behavior=None):
    """Two rounds. Only the merge `merge_index` of epoch 1 is sampled. Its whole group runs `behavior`."""
    monkeypatch.setattr(audit_cases, "MIN_DEADLINE_EPOCHS", 16)
    monkeypatch.setattr(merge_auditor, "MIN_UNSERVED_BLOCK_COUNT", 4)
    monkeypatch.setattr(audit_cases, "_sample_runs", lambda *_: [])
    monkeypatch.setattr(audit_cases, "draw_integer", lambda limit, *_: merge_index % limit)
    simulation = create_simulation({"max_fan_in": 2, "final_epoch": 1})
    assignment = get_state(simulation).assignments[0]
    members = assignment.era.groups[assignment.mergers[merge_index]]
    for node_id in members if behavior else ():
        simulation.replace_adversary(simulation.hosts[node_id], AdversaryConfig((behavior,), start_epoch=0))
    return simulation, [simulation.hosts[node_id] for node_id in members]


@pytest.mark.slow
@pytest.mark.parametrize("names_true_inputs", [True, False])
def test_forgers_that_withhold_their_inputs_and_all_leave_raise_an_alarm(monkeypatch, names_true_inputs):
    def merge_with_false_root(learner, *arguments):
        result = merge_slices(learner, *arguments)
        is_true = names_true_inputs or result.payloads == merge_slices(honest_learner, *arguments).payloads
        return result if is_true else result._replace(statement=replace(result.statement, input_root=bytes(16)))

    monkeypatch.setattr(epoch_exchange, "merge_slices", merge_with_false_root)
    simulation, forgers = start_single_case(monkeypatch, 2, "forge_merge_and_withhold")  # Group 2 merges 1 and 3.
    honest_core = next(host.process.core for host in simulation.hosts if not host.adversary)
    honest_learner = honest_core.services.merge_auditor._learner
    assert simulation.run_until(lambda: get_state(simulation).audits.pending)
    for host in forgers:
        simulation.request_leave(host)
    assert simulation.run_until(lambda: not get_state(simulation).audits.pending, 3000)
    state = get_state(simulation)
    assert (len(state.audits.alarms), state.audits.dropped_count) == (names_true_inputs, not names_true_inputs)
    assert {simulation.hosts[node_id].name for node_id in state.banned} <= {host.name for host in forgers}


@pytest.mark.slow
@pytest.mark.parametrize("merge_index", [0, 4], ids=["first round", "second round"])
def test_honest_merge_whose_inputs_are_lost_passes_by_the_sketches_of_its_contributors(monkeypatch, merge_index):
    simulation, mergers = start_single_case(monkeypatch, merge_index)
    assert simulation.run_to_epoch(2)
    for host in mergers:
        merges = host.process.core.services.merge_auditor._store._merges
        for merge in merges.values():
            is_first_round = all(
                len(decode_value(item, MergeInput).part.input_root) == 0 for item in merge.chunks.values()
            )
            if is_first_round == (merge_index == 0):
                merge.chunks.clear()
    assert finish_run(simulation) == {(1, False)} and get_state(simulation).audits.passed_count == 1


def lose_inputs(simulation, case):
    merger = simulation.hosts[case.members[0]]
    merger.process.core.archive.write_values({f"merge_inputs/{slot}": None for slot in range(8)})
    simulation.stop_process(merger)
    simulation.start_process(merger)


def exhaust_bandwidth(simulation, case):
    merger = simulation.hosts[case.members[0]]
    merger.process.core.services.merge_auditor._server.max_peer_bytes = 0


def stop_second_round_merger(simulation, case):
    assignment = get_state(simulation).find_assignment(case.epoch)
    slice_count = assignment.era.exchange.topology.slice_count
    group = assignment.mergers[(case.role - assignment.era.group_count) % slice_count - slice_count]
    assert group != case.group
    simulation.request_leave(merger := simulation.hosts[assignment.era.groups[group][0]])
    assert simulation.run_until(lambda: not merger.is_running)


@pytest.mark.slow
@pytest.mark.parametrize("inject_fault", [lose_inputs, exhaust_bandwidth, stop_second_round_merger])
def test_honest_merger_whose_inputs_reach_no_juror_raises_no_alarm(monkeypatch, inject_fault):
    monkeypatch.setattr(audit_cases, "MIN_DEADLINE_EPOCHS", 16)
    monkeypatch.setattr(audit_cases, "draw_integer", lambda *_: 0)  # The first merge, which is of the first round.
    settings = GOSSIP | {"group_count": None, "max_hostile_fraction": 0, "max_fan_in": 3, "final_epoch": 1}
    simulation = Simulation(create_small_config(settings, node_count=6))
    for host in simulation.hosts:
        host.has_stalled_audits = True
    assert simulation.run_until(lambda: any(case.merge_role for case in get_state(simulation).audits.pending))
    (case,) = (case for case in get_state(simulation).audits.pending if case.merge_role)
    inject_fault(simulation, case)
    for host in simulation.hosts:
        host.has_stalled_audits = False
    assert (case.epoch, True) in finish_run(simulation, may_abandon_cases=True)
    assert get_state(simulation).audits.abandoned_epochs == (case.epoch,)


def test_damaged_record_hides_no_other_inputs():
    simulation = Simulation(create_small_config(GOSSIP | {"group_count": 1}, node_count=4))
    assert simulation.run_to_epoch(3)
    core = simulation.hosts[0].process.core
    merges = MergeInputStore(core.outbox, core.archive)._merges
    core.archive.store.write_batch({"merge_inputs/0": b"damaged"})
    del merges[0]
    assert merges and MergeInputStore(core.outbox, core.archive)._merges == merges


@pytest.mark.slow
def test_jury_passes_a_merge_whose_auditor_is_silent():
    simulation = create_simulation({"final_epoch": 6})
    assert simulation.run_until(lambda: get_state(simulation).audits.pending)
    case = get_state(simulation).audits.pending[0]
    auditor = simulation.hosts[case.auditors[0]]
    auditor.has_stalled_audits = True
    assert simulation.run_until(lambda: get_state(simulation).audits.pending[0].is_jury)
    auditor.has_stalled_audits = False
    assert (case.epoch, True) in finish_run(simulation)


@pytest.mark.slow
def test_inputs_survive_a_restart_of_all_nodes():
    simulation = create_simulation({"final_epoch": 10})
    assert simulation.run_to_epoch(5 + audit_cases.SAMPLING_DELAY_EPOCHS)
    assert any(case.merge_role for case in get_state(simulation).audits.pending)
    for host in simulation.hosts:
        simulation.stop_process(host)
    for host in simulation.hosts:
        simulation.start_process(host)
    assert (5, False) in finish_run(simulation)


@pytest.mark.slow
def test_retained_inputs_do_not_accumulate():
    simulation = create_simulation({"audit_fraction": 0.01})
    assert simulation.run_to_epoch(30)
    cores = (host.process.core for host in simulation.hosts)
    slot_count = max(len(MergeInputStore(core.outbox, core.archive)._merges) for core in cores)
    max_epoch_count = 4 + audit_cases.SAMPLING_DELAY_EPOCHS  # The pipeline, one late epoch and the unsampled ones.
    assert 1 <= slot_count <= get_state(simulation).audits.passed_count + max_epoch_count


@pytest.mark.slow
def test_juror_fetches_the_blocks_that_precede_its_registration(monkeypatch):
    for name in ("list_ledger_share", "list_extra_entries", "list_extra_deltas", "iterate_holdings"):
        monkeypatch.setattr(scan, name, lambda *_: [])  # In a large mesh, a newcomer holds only some segments.
    settings = GOSSIP | {"group_count": 2, "snapshot_interval_epochs": 2}
    simulation = Simulation(create_small_config(settings, node_count=8, checkpoint_bytes=30_000))
    for host in simulation.hosts:
        host.has_stalled_audits = True
    assert simulation.run_to_epoch(30)
    newcomer, node_id = simulation.admit_host().process.core, 8

    def list_cases(epochs):
        return [case for case in get_state(simulation).audits.pending if case.epoch in epochs]

    def find_skipped_case():
        cases = (case for case in list_cases(range(newcomer.ledger.first_epoch)) if node_id in case.auditors)
        return next((case for case in cases if newcomer.archive.find_entry(case.epoch) is None), None)

    assert simulation.run_until(find_skipped_case)
    case = find_skipped_case()
    assert simulation.run_until(lambda: list_cases([case.epoch]) != [case])
    assert list_cases([case.epoch])[0].verdict_authors == (node_id,)


def test_group_that_merges_two_slices_of_the_same_sketches_passes_its_audits(monkeypatch):
    """Both merges have the same `input_root`, since a statement covers all slices of a sketch."""
    verdicts, handle_finalization = set(), MergeAuditor.handle_finalization

    def record_verdicts(auditor, local):
        submitted = handle_finalization(auditor, local)
        verdicts.update((item.epoch, item.role, item.node_id, item.mismatch) for item in submitted if item.epoch <= 8)
        return submitted

    def list_cases(state):
        return [case for case in state.audits.pending if case.merge_role and case.epoch <= 8]

    def list_all_cases():
        return [case for item in simulation.monitor.chain.values() for case in list_cases(item.state)]

    monkeypatch.setattr(MergeAuditor, "handle_finalization", record_verdicts)
    simulation = Simulation(create_small_config(GOSSIP | {"group_count": 1}, node_count=6))
    assert get_state(simulation).assignments[0].mergers == (0, 0)
    assert simulation.run_to_epoch(15 + audit_cases.SAMPLING_DELAY_EPOCHS)
    cases = list_all_cases()
    assert {case.merge_role for case in cases} == {1, 2} and {case.epoch for case in cases} == set(range(1, 9))
    assert verdicts == {(case.epoch, case.role, node_id, None) for case in cases for node_id in case.drawn_nodes}
    # The block that includes a submitted verdict depends on the draws; see journal/seeded-test-margins.md.
    assert simulation.run_until(lambda: not list_cases(get_state(simulation)))
    assert {(case.draw_count, case.is_jury) for case in list_all_cases()} == {(1, False)}
    audits = get_state(simulation).audits
    assert (audits.alarms, audits.dropped_count, audits.abandoned_epochs) == ((), 0, ())
