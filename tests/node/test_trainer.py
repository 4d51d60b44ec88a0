from unittest.mock import Mock

import pytest

from loom_mesh.chain.credit_status import iterate_credited_updates
from loom_mesh.chain.records import Kind
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.node.trainer import Trainer
from loom_mesh.overlay.aggregation import Aggregation
from loom_mesh.storage.archive import Archive
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.report import create_report
from loom_mesh.testbed.simulator.shared_learner import SharedLearner
from loom_mesh.testbed.simulator.simulation import Simulation, run_simulation


def list_event_times(simulation, name, epoch):
    return [
        event.time
        for event in simulation.monitor.records.events
        if (event.name, event.fields.get("epoch")) == (name, epoch)
    ]


def drop_prepare_votes(monkeypatch, epoch, view_count):
    handle_contribution = Aggregation.handle_contribution

    def filter_contribution(aggregation, sender, contribution):
        topic = contribution.topic
        if (topic.kind, topic.epoch) != (Kind.PREPARE, epoch) or topic.index >= view_count:
            handle_contribution(aggregation, sender, contribution)

    monkeypatch.setattr(Aggregation, "handle_contribution", filter_contribution)


@pytest.mark.parametrize("depth", [1, 2])
def test_task_starts_on_a_proposed_base_and_is_reported_only_after_its_finalization(depth):
    simulation = run_simulation(create_small_config({"pipeline_depth": depth}, training_seconds=0.01))
    finalization_time = simulation.monitor.chain[3].time
    assert min(list_event_times(simulation, "task_started", 3 + depth)) + 0.01 < finalization_time
    assert min(list_event_times(simulation, "task_finished", 3 + depth)) >= finalization_time


@pytest.mark.parametrize("training_seconds", [0.01, 30])
def test_task_on_a_proposal_that_fails_is_repeated_on_the_finalized_block(monkeypatch, training_seconds):
    drop_prepare_votes(monkeypatch, epoch=3, view_count=1)
    config = create_small_config({"pipeline_depth": 1}, training_seconds=training_seconds)
    simulation = run_simulation(config)
    report = create_report(simulation)
    assert report.views[2] == 1
    assert len(list_event_times(simulation, "task_started", 4)) >= config.node_count + compute_quorum(config.node_count)
    assert len(list_event_times(simulation, "task_finished", 4)) == config.node_count
    assert (report.violations, report.merged_fraction, report.banned_count) == ([], 1, 0)


def test_merged_work_is_credited_after_a_restart_of_all_nodes():
    simulation = Simulation(create_small_config())
    assert simulation.run_to_epoch(6)
    for host in simulation.hosts:
        simulation.stop_process(host)
    for host in simulation.hosts:
        simulation.start_process(host)
    assert 6 not in dict(iterate_credited_updates(simulation.monitor.latest_state))
    assert simulation.run_to_epoch(11)
    credited = set(iterate_credited_updates(simulation.monitor.latest_state))
    assert credited >= {(epoch, host.index) for epoch in (4, 5, 6) for host in simulation.hosts}


@pytest.mark.slow
def test_slow_member_starts_no_task_that_the_next_finalization_would_make_stale():
    lags, late_count = set(), 0
    for factor in (5, 6, 12):
        simulation = Simulation(create_small_config({"pipeline_depth": 3, "era_epochs": 100}))
        simulation.hosts[0].job_duration_factor = factor
        assert simulation.run_to_epoch(20)
        tip_epoch = 0
        for event in simulation.monitor.records.events:
            if event.host_index == 0:
                tip_epoch = event.fields["epoch"] if event.name == "finalized" else tip_epoch
                lags |= {tip_epoch - event.fields["base_epoch"]} if event.name == "task_started" else set()
                late_count += event.name == "task_finished" and not event.fields["in_time"]
    assert late_count and max(lags) == 1


@pytest.mark.parametrize("has_old_snapshots", [True, False])
def test_restart_late_in_an_era_applies_no_delta_of_earlier_eras(monkeypatch, has_old_snapshots):
    mesh = {"era_epochs": 16, "snapshot_interval_epochs": 1}
    simulation = Simulation(create_small_config(mesh, node_count=1, training_seconds=0.01))
    assert simulation.run_to_epoch(60)
    host, applied_epochs, advance_tip = simulation.hosts[0], [], Archive.advance_tip
    era_start = simulation.monitor.latest_state.assignments[0].era.start_epoch
    assert 8 < 60 - era_start < 14

    def record_epoch(archive, learner, tip):
        applied_epochs.append(tip.state.epoch)
        return advance_tip(archive, learner, tip)

    monkeypatch.setattr(Archive, "advance_tip", record_epoch)
    for epoch in () if has_old_snapshots else host.disk.list_snapshots()[:-1]:
        host.disk.delete_snapshot(epoch)
    simulation.restart_process(host, "intact")
    assert simulation.run_to_epoch(70)
    assert min(applied_epochs) >= era_start - simulation.genesis.config.mesh.pipeline_depth
    events = [event for event in simulation.monitor.records.events if event.name == "task_finished"]
    assert sum(event.fields["epoch"] == era_start for event in events) == 1 + has_old_snapshots


def test_proposed_tip_is_no_base_after_a_snapshot_has_skipped_its_epoch():
    simulation = Simulation(create_small_config({"pipeline_depth": 3}, node_count=4))
    core, tips = simulation.hosts[0].process.core, {}
    for epoch in (2, 3, 4):
        assert simulation.run_until(lambda epoch=epoch: core.tip.state.epoch == epoch)
        tips[epoch] = core.local, core.tip
    trainer = Trainer(Mock(), tips[2][0], simulation.learner, core.archive, lambda base_epoch: False)
    trainer.add_tip(*tips[2])
    trainer.add_tentative_tip(tips[3][1])
    trainer.add_tip(*tips[4])
    assert set(trainer._tips) == {2, 4}


def test_task_on_a_proposal_that_fails_may_never_release_its_residual(monkeypatch):
    drop_prepare_votes(monkeypatch, epoch=3, view_count=1)
    compute_update, tasks = SharedLearner.compute_update, []

    def record_task(learner, base, task, residual):
        tasks.append((task, task.can_release_residual and task.can_release_residual()))
        return compute_update(learner, base, task, residual)

    monkeypatch.setattr(SharedLearner, "compute_update", record_task)
    run_simulation(config := create_small_config({"pipeline_depth": 1}, training_seconds=0.01))
    tasks = [(task, could_release) for task, could_release in tasks if task.epoch == 4 and task.can_release_residual]
    discarded = [could_release or task.can_release_residual() for task, could_release in tasks if task.is_cancelled()]
    assert len(discarded) >= compute_quorum(config.node_count) and not any(discarded)
    assert sum(task.can_release_residual() for task, _ in tasks) >= config.node_count
