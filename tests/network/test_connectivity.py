"""Reachability classes, address records and hole punching, behind modelled home routers."""

import itertools
import random

import msgspec
import pytest

from loom_mesh.chain.reachability import OUTBOUND_ONLY, PUBLIC, PUNCHABLE, can_connect, combine_levels
from loom_mesh.network.addresses import AddressPolicy, pack_address
from loom_mesh.network.interface import Priority
from loom_mesh.network.path_messages import AddressRecord, NodeAddresses
from loom_mesh.network.paths import AMPLIFICATION_FACTOR, MAX_WAIT_SECONDS

BYSTANDER_ADDRESS = ("10.9.9.9", 9)


def add_founders(network, count=5):
    return [network.add_node(PUBLIC, is_founder=True) for _ in range(count)]


def add_home_node(network, reachability=PUNCHABLE, **fields):
    is_symmetric = reachability == OUTBOUND_ONLY
    return network.add_node(reachability, **{"is_outbound_only": True, "is_symmetric": is_symmetric, **fields})


def start_hosts(network, hosts=None, seconds=20):
    for host in hosts or network.hosts.values():
        host.endpoint.start(network.founder_addresses.get(host.key), is_outbound_only=False)
    network.advance_time(seconds)


def finalize_epochs(network):
    network.clock.call_later(15, lambda: finalize_epochs(network))
    for host in network.hosts.values():
        host.endpoint.budget.start_window()


def is_delivered(sender, receiver, timeout_seconds=10, byte_count=1500):
    payload = random.Random(len(sender.network.packets)).randbytes(byte_count)
    receiver.endpoint.expect_bytes(sender.key, byte_count)
    sender.endpoint.send_message(receiver.peer, payload, Priority.BULK, introduce=True)
    sender.network.advance_time(timeout_seconds)
    return payload in receiver.payloads


def list_directory_hosts(network, host):
    return [network.hosts[key] for key in host.endpoint.address_book.iterate_directory_keys(host.key)]


@pytest.mark.parametrize("founder_count", [2, 40])
@pytest.mark.parametrize(
    ("fields", "expected_reachability"),
    [
        ({}, PUBLIC),
        ({"is_outbound_only": True}, PUNCHABLE),
        ({"is_outbound_only": True, "is_symmetric": True}, OUTBOUND_ONLY),
    ],
)
def test_peers_determine_the_class_whatever_the_node_advertises(network, founder_count, fields, expected_reachability):
    founders, host = add_founders(network, founder_count), network.add_node(PUBLIC, **fields)
    network.founder_addresses[host.key] = (host.addressing.ipv4_host, 7470)
    start_hosts(network, seconds=30)
    assert host.endpoint.get_reachability() == expected_reachability
    assert {founder.endpoint.get_reachability() for founder in founders} == {PUBLIC}


def test_each_address_family_has_its_own_level(network):
    for index in range(3):
        network.add_node(combine_levels(PUBLIC, PUBLIC), is_founder=True, ipv6_host=f"2001:db8::{index + 1}")
    ipv6_only = network.add_node(combine_levels(0, PUBLIC), is_founder=True, ipv4_host=None, ipv6_host="2001:db8::8")
    dual_stack = add_home_node(network, combine_levels(1, 2), is_symmetric=True, ipv6_host="2001:db8::9")
    start_hosts(network)
    for host in network.hosts.values():
        assert host.endpoint.get_reachability() == network.table.entries[host.key].reachability
    assert is_delivered(ipv6_only, dual_stack)


def test_exactly_the_pairs_that_can_connect_exchange_messages(network):
    add_founders(network)
    hosts = [network.add_node(PUBLIC), *(add_home_node(network, level) for level in (1, 1, 2, 2))]
    hosts.append(add_home_node(network, ipv4_host=hosts[-1].addressing.ipv4_host, lan_index=1))
    start_hosts(network)
    finalize_epochs(network)
    for sender, receiver in itertools.permutations(hosts, 2):
        network.advance_time(60)  # All mappings between the two expire.
        is_expected = can_connect(sender.endpoint.get_reachability(), receiver.endpoint.get_reachability())
        assert is_delivered(sender, receiver, timeout_seconds=3) == is_expected


def test_neighbors_exchange_messages_without_delay_after_a_minute_of_silence(network):
    add_founders(network)
    first, second = add_home_node(network), add_home_node(network)
    start_hosts(network)
    first.endpoint.set_neighbors([second.key])
    network.advance_time(70)
    assert is_delivered(second, first, timeout_seconds=0.06, byte_count=100)
    assert is_delivered(first, second, timeout_seconds=0.06, byte_count=100)


def test_idle_home_node_uses_few_bytes(network):
    add_founders(network)
    endpoint = add_home_node(network).endpoint
    finalize_epochs(network)
    start_hosts(network, seconds=3600)
    assert (endpoint.sent_bytes + endpoint.received_bytes) / 3600 < 10


@pytest.mark.parametrize("reachability", [PUBLIC, PUNCHABLE])
@pytest.mark.parametrize("fault", ["silence", "forgery"])
def test_one_honest_directory_node_suffices(network, reachability, fault):
    add_founders(network, 8)
    sender, receiver = add_home_node(network), network.add_node(reachability, is_outbound_only=reachability != PUBLIC)
    start_hosts(network)
    sender.endpoint.close()
    sender.restart_endpoint()
    for host in list_directory_hosts(network, receiver)[:3]:
        records, addresses = host.endpoint.address_book.records, NodeAddresses(pack_address(BYSTANDER_ADDRESS))
        records[receiver.key] = msgspec.structs.replace(records[receiver.key], number=2**31, addresses=addresses)
        if fault == "silence":
            host.endpoint.close()
    start_hosts(network, [sender])
    assert is_delivered(sender, receiver, timeout_seconds=15)
    assert BYSTANDER_ADDRESS not in {packet.destination for packet in network.packets}


def test_newcomer_with_one_contact_reaches_every_member(network):
    contact = add_founders(network, 1)[0]
    members = [network.add_node(PUBLIC) for _ in range(20)] + [add_home_node(network) for _ in range(5)]
    finalize_epochs(network)
    start_hosts(network, seconds=120)
    newcomer = add_home_node(network, reachability=None)
    newcomer.endpoint.set_introduction(b"ticket")
    start_hosts(network, [newcomer])
    assert not is_delivered(newcomer, members[-1], timeout_seconds=60) and b"ticket" in contact.payloads
    network.registry[newcomer.key[:4]] = [newcomer.key]  # Its peers have accepted the ticket.
    assert [member.index for member in members if not is_delivered(newcomer, member)] == []


def test_lost_introduction_is_repeated_a_minute_after_a_node_learns_that_its_account_has_expired(network):
    peer, returner = network.add_host(), network.add_host()
    returner.endpoint.set_introduction(b"ticket")
    returner.endpoint.set_account_in_doubt(True)
    network.get_delays = lambda packet: []
    assert not is_delivered(returner, peer, timeout_seconds=61, byte_count=50)
    network.get_delays = lambda packet: [0.05]
    del network.registry[returner.key[:4]]
    assert is_delivered(returner, peer, byte_count=50) and b"ticket" in peer.payloads


def test_router_reboot_interrupts_a_neighbor_for_seconds(network):
    founder = add_founders(network)[0]
    host, neighbor = add_home_node(network), add_home_node(network)
    start_hosts(network)
    host.endpoint.set_neighbors([neighbor.key, founder.key])
    assert is_delivered(neighbor, host)
    host.set_addressing(host.addressing)
    assert is_delivered(host, founder, timeout_seconds=5, byte_count=50)
    assert is_delivered(neighbor, host, timeout_seconds=2)


@pytest.mark.parametrize("clock_offset_seconds", [0, -25])
def test_founder_that_restarts_at_another_address_is_found_without_the_chain(network, clock_offset_seconds):
    founder, sender = add_founders(network, 8)[0], add_home_node(network)
    network.advance_time(100)
    start_hosts(network)
    assert is_delivered(sender, founder, timeout_seconds=2)
    founder.endpoint.close()
    founder.set_addressing(founder.addressing._replace(ipv4_host="10.7.7.7"))
    founder.restart_endpoint(clock_offset_seconds)
    start_hosts(network, [founder])
    assert any(is_delivered(sender, founder) for _ in range(5))


def test_contact_address_of_a_founder_that_has_moved_and_sent_first_is_the_new_one(network):
    founder, peer = add_founders(network, 8)[0], add_home_node(network)
    start_hosts(network)
    founder.endpoint.close()
    founder.set_addressing(founder.addressing._replace(ipv4_host="10.7.7.7"))
    founder.restart_endpoint()
    start_hosts(network, [founder])
    assert any(is_delivered(founder, peer) for _ in range(5)) and is_delivered(peer, founder)
    peer.endpoint.address_book.records.pop(founder.key, None)
    assert peer.endpoint.find_contact_address(founder.key) == founder.address != network.founder_addresses[founder.key]


def test_member_that_records_a_third_party_address_gains_no_amplification(network):
    servers, member = add_founders(network), network.add_node(PUBLIC)
    start_hosts(network)
    member.endpoint.address_book.sign_own_record(0, PUBLIC, NodeAddresses(pack_address(BYSTANDER_ADDRESS)))
    network.advance_time(60)
    network.packets.clear()
    network.get_delays = lambda packet: [] if member.address in (packet.source, packet.destination) else [0.05]
    for server in servers * 6:
        member.endpoint.send_message(server.peer, b"request", Priority.CONTROL)
        for packet in member.get_sent_packets()[-2:]:
            server.endpoint.receive_datagram(packet.data, BYSTANDER_ADDRESS)
        server.endpoint.send_message(member.peer, bytes(5000), Priority.BULK)
        network.advance_time(10)
    reflected_bytes = sum(
        len(packet.data) + 28 for packet in network.packets if packet.destination == BYSTANDER_ADDRESS
    )
    assert 0 < reflected_bytes <= AMPLIFICATION_FACTOR * sum(len(item.data) + 28 for item in member.get_sent_packets())


@pytest.mark.parametrize(
    ("founder_host", "expected_hosts"),
    [
        ("192.88.99.1", {"192.88.99.2"}),
        ("10.0.0.1", {"192.88.99.2", "192.168.1.1", "100.64.0.1", "fd00::1"}),
        ("::1", {"192.88.99.2", "192.168.1.1", "100.64.0.1", "fd00::1", "127.0.0.1", "::1"}),
    ],
)
def test_founders_decide_which_addresses_are_permitted(founder_host, expected_hosts):
    hosts = ["192.88.99.2", "192.168.1.1", "100.64.0.1", "fd00::1", "127.0.0.1", "::1", "255.255.255.255", "224.0.0.1"]
    hosts += ["0.0.0.0", "::", "::ffff:224.0.0.1", "::ffff:0.0.0.0", "169.254.0.1", "fe80::1", "ff02::1", "name"]
    policy = AddressPolicy([(founder_host, 7470)])
    assert {host for host in hosts if policy.is_permitted((host, 53))} == expected_hosts


def test_datagrams_shrink_to_a_small_path_mtu(network):
    senders, receiver = add_founders(network, 2), add_founders(network, 1)[0]
    network.get_delays = lambda packet: [0.05] * (packet.destination != receiver.address or len(packet.data) < 560)
    results = [[is_delivered(sender, receiver, byte_count=2400) for _ in range(2)] for sender in senders]
    senders += add_founders(network, 3)  # These open their paths after the receiver has found its limit.
    results += [[is_delivered(sender, receiver, byte_count=2400) for _ in range(2)] for sender in senders[2:]]
    assert results == [[False, True]] * 2 + [[True, True]] * 3
    network.packets.clear()
    assert is_delivered(senders[0], senders[1], byte_count=2400) and is_delivered(*senders[:2], byte_count=2400)
    assert sum(len(packet.data) > 600 for packet in network.packets) == 8


@pytest.mark.parametrize("has_twin", [False, True])
def test_second_process_with_the_same_key_is_reported_but_a_clock_that_was_set_back_is_not(network, has_twin):
    founders, host, twin = add_founders(network), add_home_node(network), add_home_node(network, None)
    twin.node_key = host.node_key
    twin.restart_endpoint(clock_offset_seconds=5)
    for step in range(8):
        for sender in [host, twin] if has_twin else [host if step else twin]:
            for founder in founders:
                sender.endpoint.send_message(founder.peer, b"vote", Priority.CONTROL)
            network.advance_time(2)
    assert any("key in use" in warning for warning in host.endpoint.get_network_status().warnings) == has_twin


@pytest.mark.parametrize("seed", range(3))
def test_mutated_path_messages_raise_nothing_and_leave_other_pairs_connected(network, seed):
    generator, hostile = random.Random(seed), add_founders(network)[0]
    first, second, send_message = add_home_node(network), add_home_node(network), hostile.endpoint.send_path_message
    values = [0, 1, 15, 2**32 - 1, None, b"", bytes(4), bytes(32), b"\xff" * 6, b"\xff" * 18, first.key[:4], [], [b"1"]]
    values += [pack_address(first.address), [pack_address(first.address)] * 3, [0, hostile.key[:4], 1, 15, []]]
    start_hosts(network)
    finalize_epochs(network)
    sessions = list(hostile.endpoint._sessions)
    for _ in range(10_000):
        session = generator.choice(sessions)
        message = [generator.randrange(8), *generator.choices(values, k=generator.randrange(1, 5))]
        hostile.endpoint.budget.start_window()
        send_message(session, session.path.address, message)
        network.advance_time(0.05)
    assert is_delivered(first, second, timeout_seconds=MAX_WAIT_SECONDS)


def test_report_of_a_second_process_ends_after_it_has_stopped(network):
    test_second_process_with_the_same_key_is_reported_but_a_clock_that_was_set_back_is_not(network, has_twin=True)
    network.advance_time(125)
    assert not any(host.endpoint.get_network_status().warnings for host in network.hosts.values())


def test_datagrams_shrink_whenever_the_mtu_of_a_confirmed_path_falls(network):
    limits = {"datagram_bytes": 1400, "window_seconds": 5}
    sender, receiver = (network.add_node(PUBLIC, is_founder=True, limits=limits) for _ in range(2))
    finalize_epochs(network)
    for mtu_bytes in (1500, 1000, 1500, 600):
        network.get_delays = lambda packet, mtu_bytes=mtu_bytes: [0.05] * (len(packet.data) + 28 <= mtu_bytes)
        results = [is_delivered(sender, receiver, byte_count=3900) for _ in range(10)]
        assert all(results[5 * (mtu_bytes < 1500) :])
        network.advance_time(600)


@pytest.mark.parametrize("evidence", [None, "advertised", "stored"])
def test_dial_back_from_a_contacted_host_confirms_only_an_expected_address(network, monkeypatch, evidence):
    founder = add_founders(network, 3)[0]
    host, route_inbound = add_home_node(network), network.routes.route_inbound
    _, address = network.routes.route_outbound(host.index, host.address[1], founder.address, 0)

    def admit_contacted_hosts(slot, source, destination, now):
        if slot == host.index and any(packet.destination[0] == source[0] for packet in host.get_sent_packets()):
            return host.address
        return route_inbound(slot, source, destination, now)

    monkeypatch.setattr(network.routes, "route_inbound", admit_contacted_hosts)
    if evidence == "stored":
        record = AddressRecord(host.key[:4], 1, PUBLIC, NodeAddresses(pack_address(address)))
        host.endpoint.address_book.stored_own_record = record
    host.endpoint.start(address if evidence == "advertised" else None, is_outbound_only=False)
    network.advance_time(30)
    assert host.endpoint.get_reachability() == (PUBLIC if evidence else PUNCHABLE)


def test_node_with_a_clock_past_2106_publishes_its_record(network):
    founder, host = add_founders(network, 2)[0], network.add_node(PUBLIC)
    host.restart_endpoint(clock_offset_seconds=5e9)
    start_hosts(network)
    assert founder.endpoint.address_book.records.get(host.key) == host.endpoint.address_book.own_record


def test_repeated_suspension_is_not_reported_as_a_second_process(network):
    founders, host = add_founders(network), add_home_node(network)
    for _ in range(3):
        host.endpoint.handle_clock_jump(3600)
        assert all(is_delivered(host, founder, timeout_seconds=3, byte_count=50) for founder in founders)
    assert not host.endpoint.get_network_status().warnings


def test_idle_node_publishes_a_new_local_address_within_seconds(network):
    add_founders(network)
    host = network.add_node(PUBLIC)
    start_hosts(network)
    host.set_addressing(host.addressing._replace(ipv4_host="10.7.7.7"))
    network.advance_time(15)
    assert host.endpoint.get_network_status().public_addresses == (host.address,)
