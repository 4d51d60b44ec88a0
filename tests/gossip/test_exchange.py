import pytest

from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.report import create_report
from loom_mesh.testbed.simulator.simulation import Simulation, run_simulation


@pytest.mark.parametrize(
    ("mesh_settings", "settings"),
    [
        ({"payload_bytes": None}, {}),
        ({"pipeline_depth": 1}, {}),
        ({"group_count": 4, "max_direct_group_count": 0, "max_fan_in": 2, "max_hostile_fraction": 0.05}, {}),
        ({"max_direct_group_count": 0, "payload_bytes": None}, {}),
        ({}, {"outbound_only_fraction": 0.25}),
        ({}, {"node_count": 4, "outbound_only_fraction": 0.75, "epoch_count": 30}),
    ],
    ids=["largest payload", "no pipelining", "two rounds", "one round", "outbound only", "one permanent leader"],
)
def test_fault_free_mesh_merges_and_credits_all_work_within_the_cap(mesh_settings, settings):
    report = create_report(run_simulation(create_small_config(mesh_settings, **settings)))
    assert (report.violations, report.merged_fraction, report.credited_fraction) == ([], 1, 1)
    assert report.max_window_bytes <= report.traffic_cap_bytes


def test_group_that_cannot_attest_is_left_out():
    simulation = Simulation(create_small_config())
    era = simulation.monitor.latest_state.assignments[0].era
    for node_id in era.groups[0][era.threshold - 1 :]:
        simulation.stop_process(simulation.hosts[node_id])
    assert simulation.run_to_epoch(1)
    assert simulation.monitor.chain[1].entry.manifest[0] is None
    assert simulation.run_until(lambda: all(simulation.monitor.latest_state.recent[-1].commitments))
