"""One public node sees only one mapping of a NAT, so the members must observe each other."""

import pytest
from msgspec.structs import replace

from loom_mesh.chain.reachability import OUTBOUND_ONLY
from loom_mesh.testbed.hosts import HostProfile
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


def test_founders_behind_symmetric_nats_do_not_presume_the_class_that_the_genesis_has_guessed(monkeypatch):
    def create_undeclared_member(*arguments, create_member=HostProfile.create_member):
        return replace(create_member(*arguments), reachability=0)

    monkeypatch.setattr(HostProfile, "create_member", create_undeclared_member)
    simulation = Simulation(create_small_config(node_count=5, outbound_only_fraction=0.8, symmetric_nat_fraction=0.5))
    transports = [
        host.process.core.services.transport for host in simulation.hosts if host.link.addressing.is_symmetric
    ]
    assert transports
    for transport in transports:
        assert simulation.run_until(transport.get_reachability)
        assert transport.get_reachability() == OUTBOUND_ONLY
