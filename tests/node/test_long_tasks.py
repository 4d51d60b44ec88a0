"""Meshes whose tasks take far longer than their transfers, as those of large models do."""

import pytest

from loom_mesh.chain.config import MeshConfig, RunConfig
from loom_mesh.network.chunks import Chunk
from loom_mesh.overlay.resolver import Resolver
from loom_mesh.testbed.simulator.config import Fault, SimulationConfig
from loom_mesh.testbed.simulator.report import create_report
from loom_mesh.testbed.simulator.simulation import Simulation, run_simulation

TASK_SECONDS = 180
EPOCH_COUNT = 4


def simulate_long_tasks(max_direct_group_count, **settings):
    mesh = MeshConfig(group_count=4, max_direct_group_count=max_direct_group_count, max_hostile_fraction=0)
    config = SimulationConfig(
        node_count=4,
        epoch_count=EPOCH_COUNT,
        run=RunConfig(mesh=mesh),
        training_seconds=TASK_SECONDS,
        apply_seconds=20,
        **settings,
    )
    report = create_report(run_simulation(config))
    assert not report.violations
    return report


@pytest.mark.parametrize("max_direct_group_count", [0, 4])
def test_founder_that_starts_a_minute_late_loses_no_slice(max_direct_group_count):
    report = simulate_long_tasks(max_direct_group_count, faults=(Fault(0, "crash", (3,), 60),))
    assert report.merged_fraction == 1
    assert sum(report.epoch_durations_seconds) < (EPOCH_COUNT + 1) * TASK_SECONDS


def test_lost_push_delays_an_epoch_by_far_less_than_a_task(monkeypatch):
    handle_message, dropped = Resolver.handle_message, set()

    def drop_first_copy(resolver, sender, message):
        if isinstance(message, Chunk) and len(message.data) > 500 and (resolver, message.key.index) not in dropped:
            dropped.add((resolver, message.key.index))
        else:
            handle_message(resolver, sender, message)

    monkeypatch.setattr(Resolver, "handle_message", drop_first_copy)
    report = simulate_long_tasks(4)
    assert len(dropped) >= 4 * EPOCH_COUNT
    assert report.merged_fraction == 1
    assert sum(report.epoch_durations_seconds) < (EPOCH_COUNT + 0.5) * TASK_SECONDS


def test_long_first_epoch_renews_no_traffic_allowance():
    simulation = Simulation(SimulationConfig(training_seconds=100))
    simulation.advance_time(2 * simulation.genesis.plan.nominal_epoch_seconds)
    assert simulation.monitor.latest_state.epoch == 0
    assert {host.process.endpoint.budget.window_index for host in simulation.hosts} == {0}


def test_neighbors_behind_nat_keep_their_path_open_during_a_task():
    simulation = Simulation(SimulationConfig(node_count=16, training_seconds=120, outbound_only_fraction=0.75))
    assert simulation.run_to_epoch(6)
    sent_bytes = simulation.monitor.records.sent_bytes_by_type
    previous_bytes = sent_bytes["transport Lookup"]
    assert simulation.run_to_epoch(9)
    assert (sent_bytes["transport Lookup"] - previous_bytes) / 16 / 3 < 75  # One lookup per node and epoch.
