import pytest

from loom_mesh.audit import auditor
from loom_mesh.chain.audit_cases import MAX_PENDING_CASES, SAMPLING_DELAY_EPOCHS
from loom_mesh.learning.data.config import DataUnavailableError
from loom_mesh.node.environment import JobQueue
from loom_mesh.testbed.adversaries.config import AdversaryConfig
from loom_mesh.testbed.simulator.jobs import VirtualJobRunner
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation, run_simulation


@pytest.mark.slow
@pytest.mark.parametrize("run_epoch_count", [1, 12])
def test_audit_of_a_captured_group_raises_an_alarm_and_bans_its_signers(run_epoch_count):
    simulation = Simulation(
        create_small_config({"audit_run_epochs": run_epoch_count, "audit_fraction": 0.5, "era_epochs": 1000})
    )
    members = simulation.monitor.latest_state.assignments[0].era.groups[0]
    for node_id in members:
        # They are also the whole jury of the other group, so their verdicts would ban honest nodes.
        simulation.replace_adversary(simulation.hosts[node_id], AdversaryConfig(("forge", "stall_audits")))
    assert simulation.run_until(lambda: simulation.monitor.latest_state.audits.alarms)
    alarm = simulation.monitor.latest_state.audits.alarms[0]
    assert alarm.members == members
    assert simulation.run_until(
        lambda: len(simulation.monitor.latest_state.banned) >= simulation.genesis.plan.threshold
    )
    honest_core = next(host.process.core for host in simulation.hosts if not host.adversary)
    assert simulation.run_until(lambda: alarm.epoch in honest_core.get_status().audit_alarm_epochs)
    invariants = {violation.invariant for violation in simulation.monitor.records.violations}
    assert invariants == {"invalid_merge"}  # These forgers run the real task, so their credit keys replay.


def test_false_accusation_reaches_a_jury_that_dismisses_it():
    adversary = AdversaryConfig(("accuse_falsely",))
    simulation = Simulation(
        create_small_config({"audit_fraction": 0.5, "audit_run_epochs": 1}, hostile_fraction=0.15, adversary=adversary)
    )

    def list_jury_cases():
        return {(case.epoch, case.group) for case in simulation.monitor.latest_state.audits.pending if case.is_jury}

    assert simulation.run_until(list_jury_cases)
    accused_cases = list_jury_cases()
    assert simulation.run_until(lambda: accused_cases.isdisjoint(list_jury_cases()))
    audits = simulation.monitor.latest_state.audits
    assert (audits.alarms, audits.dropped_count, simulation.monitor.records.violations) == ((), 0, [])


def test_stalled_audits_neither_block_finalization_nor_accumulate():
    config = create_small_config(
        {"audit_fraction": 1.0, "audit_run_epochs": 1}, node_count=6, epoch_count=45, stall_audits=True
    )
    simulation = run_simulation(config)
    assert simulation.monitor.records.violations == []
    assert len(simulation.monitor.latest_state.audits.pending) == MAX_PENDING_CASES
    queues = JobQueue.AUDIT, JobQueue.LATE_AUDIT
    assert max(sum(map(host.process.jobs.count_jobs, queues)) for host in simulation.hosts) == 1


@pytest.mark.slow
def test_audits_on_saturated_cores_are_not_dropped(monkeypatch):
    submit_job = VirtualJobRunner.submit_job

    def submit_slow_job(runner, queue, job, on_done):
        def run_job():
            result = job()
            runner._learner.cost.seconds *= 20 if queue is JobQueue.AUDIT else 1
            return result

        submit_job(runner, queue, run_job, on_done)

    monkeypatch.setattr(VirtualJobRunner, "submit_job", submit_slow_job)
    settings = {"audit_fraction": 1.0, "era_epochs": 4, "group_count": 2, "max_direct_group_count": 4}
    simulation = run_simulation(create_small_config(settings, node_count=8, epoch_count=100, training_seconds=20))
    assert simulation.monitor.latest_state.audits.dropped_count == 0


def test_run_finishes_only_after_its_last_audits():
    simulation = Simulation(create_small_config({"audit_fraction": 1.0, "final_epoch": 10, "era_epochs": 256}))
    assert simulation.run_until(lambda: simulation.monitor.latest_state.is_finished)
    state = simulation.monitor.latest_state
    assert (state.audits.pending, state.audits.dropped_count) == ((), 0)
    assert state.audits.passed_count >= state.assignments[0].era.group_count


def test_departed_auditor_is_replaced_before_the_deadline():
    simulation = Simulation(create_small_config({"audit_fraction": 1.0, "final_epoch": 10, "era_epochs": 256}))
    assert simulation.run_until(lambda: simulation.monitor.latest_state.audits.pending)
    case = simulation.monitor.latest_state.audits.pending[0]
    simulation.stop_process(simulation.hosts[case.auditors[0]])
    assert simulation.run_until(lambda: simulation.monitor.latest_state.is_finished)
    state = simulation.monitor.latest_state
    assert (state.audits.pending, state.audits.dropped_count) == ((), 0) and state.epoch < case.deadline_epoch


def test_stopped_auditor_that_the_smallest_registry_retains_is_replaced():
    settings = {"audit_fraction": 1.0, "final_epoch": 10, "era_epochs": 256}
    simulation = Simulation(create_small_config(settings, node_count=4))
    assert simulation.run_until(lambda: simulation.monitor.latest_state.audits.pending)
    case = simulation.monitor.latest_state.audits.pending[0]
    simulation.stop_process(simulation.hosts[case.auditors[0]])
    assert simulation.run_until(lambda: simulation.monitor.latest_state.is_finished, 600)
    state = simulation.monitor.latest_state
    assert case.auditors[0] in state.registry and (state.audits.pending, state.audits.dropped_count) == ((), 0)


def test_stopped_member_of_the_smallest_registry_gets_no_new_case():
    simulation = Simulation(create_small_config({"audit_fraction": 1.0, "era_epochs": 4}, node_count=4))
    simulation.stop_process(simulation.hosts[0])
    assert simulation.run_to_epoch(40)
    assert not any(0 in case.auditors for case in simulation.monitor.latest_state.audits.pending)


@pytest.mark.slow
def test_case_with_unreadable_data_raises_an_alarm_and_blocks_no_later_case(monkeypatch):
    replay_case = auditor.replay_case

    def fail_in_first_era(archive, learner, case, is_cancelled):
        if case.first_epoch == 1:
            raise DataUnavailableError("the mirror is down", 5)
        return replay_case(archive, learner, case, is_cancelled)

    monkeypatch.setattr(auditor, "replay_case", fail_in_first_era)
    settings = {"audit_fraction": 1.0, "era_epochs": 6, "group_count": 1}
    epoch_count = 109 + SAMPLING_DELAY_EPOCHS
    config = create_small_config(settings, node_count=4, epoch_count=epoch_count, training_seconds=0.2)
    simulation = run_simulation(config)
    audits = simulation.monitor.latest_state.audits
    assert audits.dropped_count == 1 and audits.passed_count >= 16
    assert simulation.hosts[0].process.core.get_status().dropped_audit_count == 1


def test_copier_earns_nothing():
    adversary = AdversaryConfig(("copy_update",))
    simulation = run_simulation(create_small_config(hostile_fraction=0.15, adversary=adversary))
    assert simulation.monitor.latest_state.banned == {}
    assert all(bool(simulation.get_credit(host)) == (host.adversary is None) for host in simulation.hosts)
