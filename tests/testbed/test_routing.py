import random

import pytest

from loom_mesh.testbed.emulation.routing import AddressAllocator, Addressing, AddressShares, RoutingTable

PORT = 7000
SERVER, OTHER_SERVER, IPV6_SERVER = ("10.0.0.1", PORT), ("10.0.0.2", PORT), ("2001:db8::1", PORT)
CONE, OTHER_CONE, SYMMETRIC, NEIGHBOR = 2, 3, 4, 5


@pytest.fixture
def table():
    table = RoutingTable(nat_timeout_seconds=30)
    addressings = [
        Addressing(SERVER[0], IPV6_SERVER[0]),
        Addressing(OTHER_SERVER[0]),
        Addressing("10.0.0.3", "2001:db8::3", is_outbound_only=True),
        Addressing("10.0.0.4", is_outbound_only=True),
        Addressing("10.0.0.5", is_outbound_only=True, is_symmetric=True),
        Addressing("10.0.0.3", is_outbound_only=True, lan_index=1),
    ]
    for slot, addressing in enumerate(addressings):
        table.set_addressing(slot, addressing)
    return table


def send_datagram(table, slot, destination, now=0):
    """Return the source address that the receiver sees, or None if the datagram is dropped."""
    route = table.route_outbound(slot, PORT, destination, now)
    return route and table.route_inbound(*route, destination, now) and route[1]


@pytest.mark.parametrize("slot", [CONE, SYMMETRIC])
def test_nat_admits_only_recent_destinations(table, slot):
    mapped = send_datagram(table, slot, SERVER)
    assert send_datagram(table, 0, mapped, now=29) == SERVER
    assert send_datagram(table, 1, mapped, now=29) is None
    assert send_datagram(table, 0, mapped, now=31) is None
    assert send_datagram(table, slot, SERVER, now=31) not in (None, mapped)


@pytest.mark.parametrize(("slot", "expected"), [(OTHER_CONE, [False, True, True]), (SYMMETRIC, [False] * 3)])
def test_hole_punching_fails_only_with_a_symmetric_nat(table, slot, expected):
    first, second = (send_datagram(table, source, SERVER) for source in (CONE, slot))
    attempts = [(CONE, second), (slot, first), (CONE, second)]
    assert [bool(send_datagram(table, *attempt)) for attempt in attempts] == expected


def test_hosts_behind_one_router_meet_only_at_their_private_addresses(table):
    first, second = (send_datagram(table, source, SERVER) for source in (CONE, NEIGHBOR))
    assert first[0] == second[0] and first != second
    assert [send_datagram(table, CONE, second), send_datagram(table, NEIGHBOR, first)] == [None, None]
    assert send_datagram(table, CONE, ("192.168.1.3", PORT)) == ("192.168.1.2", PORT)
    assert send_datagram(table, OTHER_CONE, ("192.168.1.3", PORT)) is None


def test_ipv6_is_filtered_without_translation_and_needs_both_ends(table):
    address = ("2001:db8::3", PORT)
    assert [send_datagram(table, 0, address), send_datagram(table, 1, IPV6_SERVER)] == [None, None]
    assert [send_datagram(table, CONE, IPV6_SERVER), send_datagram(table, 0, address)] == [address, IPV6_SERVER]


def test_renumbered_host_loses_its_old_address(table):
    table.set_addressing(0, Addressing("10.1.0.1"))
    assert [send_datagram(table, 1, SERVER), send_datagram(table, 1, ("10.1.0.1", PORT))] == [None, OTHER_SERVER]


def test_allocator_meets_the_shares():
    allocator = AddressAllocator(AddressShares(0.2, 0.1, 0.3, 0), "10.0.0.1", random.Random(0))
    addressings = [allocator.allocate_addressing(slot, True) for slot in range(100)]
    assert sum(item.is_symmetric for item in addressings) == 20
    assert sum(bool(item.ipv6_host) for item in addressings) == 30
    assert len({item.ipv4_host for item in addressings}) == pytest.approx(90, abs=1)
