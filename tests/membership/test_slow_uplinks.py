import pytest

from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation

SIXTEENFOLD_TRAFFIC = {"payload_bytes": 48_000, "traffic_fraction": 0.32, "uplink_bits_per_second": 250_000}


@pytest.mark.slow
@pytest.mark.parametrize("mesh_settings", [None, SIXTEENFOLD_TRAFFIC], ids=["stand_in", "sixteenfold_traffic"])
def test_running_nodes_with_a_twentieth_of_the_planned_uplink_stay_registered(request, mesh_settings):
    simulation = Simulation(create_small_config(mesh_settings, node_count=16, outbound_only_fraction=0.7))
    for host in simulation.hosts[:2]:
        host.link.uplink_bytes_per_second /= 20
        simulation.restart_process(host, "intact")
    assert simulation.run_to_epoch(50)
    if mesh_settings is None:
        reason = "votes and heartbeats alone need 177 bytes a second, and the uplink has 98"
        request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))
    assert all({0, 1} <= set(item.state.registry) for item in simulation.monitor.chain.values())
