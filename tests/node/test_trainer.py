import pytest

from loom_mesh.chain.credit import iterate_credited_updates
from loom_mesh.chain.records import Kind
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.overlay.aggregation import Aggregation
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.report import create_report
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
