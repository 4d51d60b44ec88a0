"""The genesis lists one address for each founder, so nodes must discover the other address family."""

import pytest

from loom_mesh.chain.reachability import PUBLIC, PUNCHABLE, PeerEntry, combine_levels, is_public
from loom_mesh.network.reachability_tester import RETEST_SECONDS
from tests.network.test_connectivity import add_home_node, finalize_epochs, is_delivered, start_hosts


def start_dual_stack_mesh(network, home_delay_seconds=0):
    founders = [network.add_node(PUBLIC, is_founder=True, ipv6_host=f"2001:db8::{index}") for index in (1, 2)]
    home = add_home_node(network, ipv6_host="2001:db8::9")
    finalize_epochs(network)
    start_hosts(network, founders, seconds=home_delay_seconds)
    start_hosts(network, [home], seconds=40)
    return founders, home


def drop_ipv4(network):
    network.get_delays = lambda packet: [0.05] * (":" in packet.destination[0])


@pytest.mark.parametrize("home_delay_seconds", [0, 60])
def test_home_reaches_founders_in_the_other_family_after_theirs_has_failed(network, home_delay_seconds):
    founders, home = start_dual_stack_mesh(network, home_delay_seconds)
    assert home.endpoint.get_reachability() == combine_levels(PUNCHABLE, PUNCHABLE)
    drop_ipv4(network)
    for founder in founders:
        assert any(is_delivered(home, founder, timeout_seconds=3, byte_count=50) for _ in range(25))


def test_public_nodes_stay_public_during_an_outage_of_the_primary_family(network):
    founders, _ = start_dual_stack_mesh(network)
    drop_ipv4(network)
    network.advance_time(2 * RETEST_SECONDS)
    assert all(is_public(founder.endpoint.get_reachability()) for founder in founders)


@pytest.mark.parametrize("is_record_stored", [True, False])
def test_public_node_that_restarts_during_an_outage_of_the_primary_family_keeps_its_class(network, is_record_stored):
    (founder, other_founder), _ = start_dual_stack_mesh(network)
    record = founder.endpoint.address_book.own_record
    network.table.entries[founder.key] = PeerEntry(founder.node_key.public_key, record.reachability)
    drop_ipv4(network)
    founder.restart_endpoint()
    founder.endpoint.address_book.add_record(other_founder.key, other_founder.endpoint.address_book.own_record)
    founder.endpoint.address_book.stored_own_record = record if is_record_stored else None
    start_hosts(network, [founder], seconds=120)
    assert founder.endpoint.get_reachability() == (record.reachability if is_record_stored else None)
    network.get_delays = lambda packet: [0.05]
    network.advance_time(60)
    assert founder.endpoint.get_reachability() == combine_levels(PUBLIC, PUBLIC)


@pytest.mark.parametrize("is_only_one", [True, False])
def test_public_node_without_a_primary_route_keeps_its_class_if_no_other_has_both_families(network, is_only_one):
    founders = sorted(start_dual_stack_mesh(network)[0], key=lambda founder: founder.key, reverse=True)
    for founder in founders[: 1 if is_only_one else 2]:
        network.table.entries[founder.key] = PeerEntry(founder.node_key.public_key, combine_levels(PUBLIC, PUBLIC))
    founders[0].set_addressing(founders[0].addressing._replace(ipv4_host=None))
    network.advance_time(120)
    assert founders[0].endpoint.get_reachability() == combine_levels(PUBLIC if is_only_one else 0, PUBLIC)


def test_one_public_node_keeps_its_class_if_all_lose_the_primary_route(network):
    founders, _ = start_dual_stack_mesh(network)
    for founder in founders:
        network.table.entries[founder.key] = PeerEntry(founder.node_key.public_key, combine_levels(PUBLIC, PUBLIC))
        founder.set_addressing(founder.addressing._replace(ipv4_host=None))
    network.advance_time(120)
    assert any(is_public(founder.endpoint.get_reachability()) for founder in founders)


def test_member_confirms_the_only_public_address_in_its_family(network):
    founder = network.add_node(PUBLIC, is_founder=True, ipv6_host="2001:db8::1")
    network.founder_addresses[founder.key] = "2001:db8::1", founder.address[1]
    other_founder = network.add_node(PUBLIC, is_founder=True)
    home = add_home_node(network, ipv4_host=None, ipv6_host="2001:db8::9")
    for host in network.hosts.values():
        host.restart_endpoint()  # The primary family follows from all founders.
    finalize_epochs(network)
    start_hosts(network, [founder, other_founder], seconds=30)
    start_hosts(network, [home], seconds=40)
    assert founder.endpoint.get_reachability() == combine_levels(PUBLIC, PUBLIC)
