import pytest

from loom_mesh.chain.records import Kind
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.consensus.hotstuff import Consensus
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.report import create_report
from loom_mesh.testbed.simulator.simulation import run_simulation


def list_event_times(simulation, name, epoch):
    return [
        event.time
        for event in simulation.monitor.records.events
        if (event.name, event.fields.get("epoch")) == (name, epoch)
    ]


@pytest.mark.parametrize("depth", [1, 2])
def test_task_starts_on_a_proposed_base_and_is_reported_only_after_its_finalization(depth):
    simulation = run_simulation(create_small_config({"pipeline_depth": depth}, training_seconds=0.01))
    finalization_time = simulation.monitor.chain[3].time
    assert min(list_event_times(simulation, "task_started", 3 + depth)) + 0.01 < finalization_time
    assert min(list_event_times(simulation, "task_finished", 3 + depth)) >= finalization_time


@pytest.mark.parametrize("training_seconds", [0.01, 30])
def test_task_on_a_proposal_that_fails_is_repeated_on_the_finalized_block(monkeypatch, training_seconds):
    handle_contribution = Consensus.handle_contribution

    def drop_first_view(consensus, sender, contribution):
        topic = contribution.topic
        if (topic.kind, topic.epoch, topic.index) != (Kind.PREPARE, 3, 0):
            handle_contribution(consensus, sender, contribution)

    monkeypatch.setattr(Consensus, "handle_contribution", drop_first_view)
    config = create_small_config({"pipeline_depth": 1}, training_seconds=training_seconds)
    simulation = run_simulation(config)
    report = create_report(simulation)
    assert report.views[2] == 1
    assert len(list_event_times(simulation, "task_started", 4)) >= config.node_count + compute_quorum(config.node_count)
    assert len(list_event_times(simulation, "task_finished", 4)) == config.node_count
    assert (report.violations, report.merged_fraction, report.banned_count) == ([], 1, 0)
