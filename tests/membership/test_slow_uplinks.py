import pytest

from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation


def test_running_nodes_with_a_twentieth_of_the_planned_uplink_stay_registered(request):
    simulation = Simulation(create_small_config(node_count=16, outbound_only_fraction=0.7))
    for host in simulation.hosts[:2]:
        host.link.uplink_bytes_per_second /= 20
        simulation.restart_process(host, "intact")
    assert simulation.run_to_epoch(50)
    request.applymarker(pytest.mark.xfail(strict=True, reason="polls and requests alone fill such an uplink"))
    assert all({0, 1} <= set(item.state.registry) for item in simulation.monitor.chain.values())
