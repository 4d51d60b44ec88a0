"""A member finds the only registered public node through an unregistered one that lacks its current record."""

import dataclasses

import pytest

from loom_mesh.network.interface import Contact
from tests.membership.public_newcomer import add_public_host, list_public_hosts
from tests.membership.test_departure_liveness import run_epochs, start_mesh


def set_bootstrap_peer(host, peer):
    contacts = (Contact(peer.settings.key.transport_key, peer.link.address),)
    host.settings = dataclasses.replace(host.settings, bootstrap_peers=contacts)


def move_public_host(simulation, host):
    """Stop every node, and give `host` another address."""
    for other in simulation.hosts:
        simulation.stop_process(other)
    simulation.change_address(host, simulation._addresses.allocate_addressing(len(simulation.hosts) + 1, False))


def restart_with_intermediary(simulation, moved, intermediary):
    """Only `intermediary` is given the address of `moved`, and the other members are given only its own."""
    set_bootstrap_peer(intermediary, moved)
    for host in simulation.hosts:
        if host.link.is_outbound_only:
            set_bootstrap_peer(host, intermediary)
        simulation.start_process(host)


@pytest.mark.parametrize("symmetric_nat_fraction", [0.0, 1.0])
def test_members_find_a_moved_public_node_through_a_newcomer(symmetric_nat_fraction):
    simulation = start_mesh(3, public_count=1, symmetric_nat_fraction=symmetric_nat_fraction)
    (moved,) = list_public_hosts(simulation)
    move_public_host(simulation, moved)
    restart_with_intermediary(simulation, moved, add_public_host(simulation))
    run_epochs(simulation, 6)


def test_members_find_a_moved_public_node_through_a_newcomer_with_its_previous_record():
    simulation = start_mesh(3, public_count=1)
    (moved,) = list_public_hosts(simulation)
    previous_record = moved.process.endpoint.address_book.own_record
    move_public_host(simulation, moved)
    restart_with_intermediary(simulation, moved, add_public_host(simulation))
    for host in simulation.hosts:
        if host is not moved:
            host.process.endpoint.address_book.add_record(moved.settings.key.transport_key, previous_record)
    run_epochs(simulation, 6)
