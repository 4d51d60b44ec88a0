"""One public node sees only one mapping of a NAT, so the members must observe each other."""

import pytest

from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation


def list_misclassified_hosts(simulation):
    state = simulation.monitor.latest_state
    return [
        host.index
        for host in simulation.hosts
        for node_id in [state.find_node_id(host.settings.key.transport_key)]
        if node_id is None or state.accounts[node_id].profile.reachability != host.link.addressing.reachability
    ]


@pytest.mark.parametrize("symmetric_fraction", [0, 0.25])
def test_nats_that_change_the_port_are_classified_with_one_public_node(symmetric_fraction):
    config = create_small_config(
        node_count=5, outbound_only_fraction=0.8, symmetric_nat_fraction=symmetric_fraction, training_seconds=10
    )
    simulation = Simulation(config)
    assert simulation.run_to_epoch(4)
    simulation.issue_ticket(newcomer := simulation.add_host(simulation._draw_profile(5, False, False, True)))
    simulation.start_process(newcomer)
    assert simulation.run_to_epoch(50)
    assert list_misclassified_hosts(simulation) == []
