"""Churn is a rate per hour, so membership changes must take few blocks when an epoch takes minutes."""

import pytest

from loom_mesh.chain.records import Attendance, Presence
from loom_mesh.consensus.hotstuff import Consensus
from loom_mesh.gossip.timing import LONG_EPOCH_SECONDS, MAX_ESTIMATE_RATIO
from loom_mesh.testbed.adversaries.config import AdversaryConfig
from loom_mesh.testbed.simulator.faults import LEAVE_FLUSH_SECONDS
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation

TASK_SECONDS = 120


def start_mesh(mesh_settings=None, **settings):
    """Return a mesh in epoch 3, after the heartbeats of epoch 2 have been submitted."""
    defaults = {"node_count": 10, "training_seconds": TASK_SECONDS, "apply_seconds": 5}
    simulation = Simulation(create_small_config(mesh_settings, **defaults | settings))
    assert simulation.run_to_epoch(2)
    simulation.advance_time(25)
    return simulation


def get_state(simulation, epoch):
    assert simulation.run_to_epoch(epoch)
    assert simulation.monitor.records.violations == []
    return simulation.monitor.chain[epoch].state


@pytest.mark.parametrize("pipeline_depth", [1, 2])
def test_crashed_leader_is_evicted_by_the_fifth_block_without_its_vote(pipeline_depth):
    simulation = start_mesh({"pipeline_depth": pipeline_depth})
    leader = simulation.monitor.latest_state.assignments[-1].leader
    simulation.stop_process(simulation.hosts[leader])
    assert set(get_state(simulation, 7).registry) == set(range(10)) - {leader}
    assert any(item.entry.block.view for item in simulation.monitor.chain.values())


def test_departure_and_join_are_final_in_the_next_block():
    simulation = start_mesh()
    simulation.hosts[3].process.core.leave_mesh()
    simulation.admit_host()
    assert set(get_state(simulation, 3).registry) == set(range(11)) - {3}


@pytest.mark.parametrize("training_seconds", [0.5, TASK_SECONDS])
def test_simultaneous_departures_all_take_effect(training_seconds):
    simulation = Simulation(create_small_config(node_count=10, training_seconds=training_seconds))
    get_state(simulation, 2)
    for host in simulation.hosts[:3]:
        host.process.core.leave_mesh()
    simulation.advance_time(LEAVE_FLUSH_SECONDS)
    for host in simulation.hosts[:3]:
        simulation.stop_process(host)
    assert simulation.run_until(lambda: len(simulation.monitor.latest_state.registry) == 7)
    departed = {
        operation.node_id
        for item in simulation.monitor.chain.values()
        for operation in item.entry.body
        if isinstance(operation, Presence) and operation.node_id not in item.state.registry
    }
    assert departed == {0, 1, 2}


def test_block_without_slices_counts_heartbeats(monkeypatch):
    monkeypatch.setattr(Consensus, "_needs_empty_block", lambda self: True)
    simulation = start_mesh()
    simulation.stop_process(simulation.hosts[simulation.monitor.latest_state.assignments[0].leader])
    assert get_state(simulation, 3).attendance_epoch == 2
    assert not any(simulation.monitor.chain[3].entry.manifest)


@pytest.mark.parametrize("behavior", ["evict_honest", "censor", "withhold"])
def test_hostile_node_neither_evicts_a_running_node_nor_protects_a_crashed_one(behavior):
    simulation = start_mesh(hostile_fraction=0.1, adversary=AdversaryConfig(behaviors=(behavior,)))
    crashed = next(host for host in simulation.hosts if not host.adversary)
    simulation.stop_process(crashed)
    registries = [set(get_state(simulation, epoch).registry) for epoch in range(3, 11)]
    assert set.intersection(*registries) == set(range(10)) - {crashed.index}


@pytest.mark.parametrize("seconds", [LONG_EPOCH_SECONDS, MAX_ESTIMATE_RATIO * LONG_EPOCH_SECONDS])
def test_nodes_that_disagree_on_whether_epochs_are_long_miss_no_heartbeat(seconds):
    simulation = start_mesh(training_seconds=0.9 * seconds, cpu_sigma=0.1)
    assert not any(get_state(simulation, epoch).missed_heartbeats for epoch in range(3, 13))
    assert simulation.monitor.latest_state.attendance_epoch >= 8
    assert not any(item.entry.block.view for item in simulation.monitor.chain.values())


def test_short_epochs_have_plain_attendances_of_every_second_epoch():
    simulation = start_mesh(training_seconds=0.5, apply_seconds=0.05)
    get_state(simulation, 11)
    operations = [operation for epoch in range(1, 12) for operation in simulation.monitor.chain[epoch].entry.body]
    attendances = {(type(item), item.epoch) for item in operations if isinstance(item, Attendance)}
    assert attendances == {(Attendance, epoch) for epoch in (2, 4, 6, 8)}


def test_node_that_trails_by_one_delta_cancels_its_eviction():
    simulation = start_mesh()
    host = simulation.hosts[3]
    host.job_duration_factor = 0.95 * TASK_SECONDS / simulation.config.apply_seconds
    host.process.clock.resume_time = simulation.scheduler.now + 1.5 * TASK_SECONDS
    states = [get_state(simulation, epoch) for epoch in range(3, 13)]
    assert any(state.missed_heartbeats.get(3, 0) >= 2 for state in states)
    assert all(3 in state.registry for state in states)
