import pytest
from msgspec.structs import replace

from loom_mesh.chain.records import list_merged_groups
from loom_mesh.testbed.simulator.config import SimulationConfig
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.report import create_report
from loom_mesh.testbed.simulator.simulation import Simulation, run_simulation

ONE_ROUND = {"group_count": 4, "max_direct_group_count": 0, "max_hostile_fraction": 0.05}
TWO_ROUNDS = ONE_ROUND | {"max_fan_in": 2}


@pytest.mark.parametrize(
    ("mesh_settings", "settings"),
    [
        ({"payload_bytes": None}, {}),
        ({"pipeline_depth": 1}, {}),
        (TWO_ROUNDS, {}),
        (TWO_ROUNDS | {"pipeline_depth": 3}, {}),
        ({"max_direct_group_count": 0, "payload_bytes": None}, {}),
        ({}, {"outbound_only_fraction": 0.25}),
        ({}, {"node_count": 4, "outbound_only_fraction": 0.75, "epoch_count": 30}),
    ],
    ids=["largest payload", "depth 1", "two rounds", "depth 3", "one round", "outbound only", "one public node"],
)
def test_fault_free_mesh_merges_and_credits_all_work_within_the_cap(mesh_settings, settings):
    report = create_report(run_simulation(create_small_config(mesh_settings, **settings)))
    assert (report.violations, report.merged_fraction, report.credited_fraction) == ([], 1, 1)
    assert report.max_window_bytes <= report.traffic_cap_bytes


def test_group_that_cannot_attest_is_left_out():
    # With a threshold of four, the five stopped nodes leave a quorum.
    simulation = Simulation(create_small_config({"max_hostile_fraction": 0.19}))
    era = simulation.monitor.latest_state.assignments[0].era
    for node_id in era.groups[0][era.threshold - 1 :]:
        simulation.stop_process(simulation.hosts[node_id])
    assert simulation.run_to_epoch(1)
    assert 0 not in list_merged_groups(simulation.monitor.chain[1].entry.manifest)
    assert simulation.run_until(lambda: all(simulation.monitor.latest_state.recent[-1].commitments))


@pytest.mark.slow
def test_no_node_of_a_fault_free_mesh_falls_behind_at_the_default_payload():
    simulation = run_simulation(SimulationConfig(seed=1, node_count=31, epoch_count=40))
    events = simulation.monitor.records.events
    assert [event for event in events if event.name == "finalized" and not event.fields["is_live"]] == []


def measure_slow_node_ratio(epoch_count, seed=0):
    """Return the factor by which a fifth of the nodes at a tenth of the speed lengthens the median virtual epoch."""
    config = SimulationConfig(seed=seed, node_count=40, epoch_count=epoch_count, slow_fraction=0.2)
    even, slow = (create_report(run_simulation(replace(config, slow_factor=factor))) for factor in (1, 10))
    assert (slow.violations, slow.merged_fraction) == ([], 1)
    return slow.median_epoch_seconds / even.median_epoch_seconds


@pytest.mark.slow
@pytest.mark.parametrize("epoch_count", [10, 30])
def test_default_plan_absorbs_a_fifth_of_slow_nodes(epoch_count):
    assert measure_slow_node_ratio(epoch_count) < 1.15


@pytest.mark.slow
@pytest.mark.parametrize(("epoch_count", "seed"), [(10, 1), (30, 2), (10, 2)])
def test_default_plan_absorbs_a_fifth_of_slow_nodes_on_another_seed(epoch_count, seed):
    assert measure_slow_node_ratio(epoch_count, seed) < 1.15
