"""The opening of declared paths, and what it costs to keep them open."""

import copy

import msgspec
import pytest
from msgspec.structs import replace

from loom_mesh.chain.reachability import PUBLIC, PUNCHABLE
from loom_mesh.network import lookup_datagrams
from loom_mesh.network.addresses import pack_address
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.interface import Peer, Priority
from loom_mesh.network.path_messages import AddressRecord, LookupReply, NodeAddresses
from loom_mesh.network.paths import LEASE_SECONDS, MAPPING_SECONDS
from tests.network.test_connectivity import (
    BYSTANDER_ADDRESS,
    add_founders,
    add_home_node,
    finalize_epochs,
    is_delivered,
    list_directory_hosts,
    start_hosts,
)


def start_home_nodes(network, count):
    add_founders(network)
    hosts = [add_home_node(network) for _ in range(count)]
    finalize_epochs(network)
    start_hosts(network, seconds=60)
    return hosts


def count_open_paths(host, peers):
    return sum(host.endpoint.is_connected(peer.key) for peer in peers)


def test_current_paths_open_at_a_limited_rate(network):
    host, *peers = start_home_nodes(network, 21)
    host.endpoint.set_neighbors([peer.key for peer in peers])
    network.advance_time(5)
    assert 3 <= count_open_paths(host, peers) <= 8
    network.advance_time(30)
    assert count_open_paths(host, peers) == 20


def test_upcoming_paths_open_throughout_their_lead_time_and_undeclared_ones_expire(network):
    host, *peers = start_home_nodes(network, 21)
    counts = []
    for remaining_seconds in range(400, 0, -100):
        host.endpoint.set_neighbors([], {peer.key: remaining_seconds for peer in peers})
        network.advance_time(100)
        counts.append(count_open_paths(host, peers))
    assert 0 < counts[0] < counts[1] < counts[3] == 20
    host.endpoint.set_neighbors([peers[0].key])
    network.advance_time(400)
    assert (count_open_paths(host, peers[:1]), count_open_paths(host, peers[1:])) == (1, 0)


@pytest.mark.parametrize(
    ("method_name", "expected_count"), [("count_spare_bytes", 1), ("get_available_bytes", 0)], ids=["busy", "full"]
)
def test_upcoming_paths_open_in_a_busy_window_but_not_in_a_full_one(network, monkeypatch, method_name, expected_count):
    host, current, upcoming = start_home_nodes(network, 3)
    method = getattr(host.endpoint.budget, method_name)

    def count_available_bytes(account=TrafficAccount.BLOCK_DATA):
        return 0 if account is TrafficAccount.BLOCK_DATA else method(account)

    monkeypatch.setattr(host.endpoint.budget, method_name, count_available_bytes)
    host.endpoint.set_neighbors([current.key], {upcoming.key: 10})
    network.advance_time(30)
    assert (count_open_paths(host, [current]), count_open_paths(host, [upcoming])) == (1, expected_count)


def count_bytes(host):
    return host.endpoint.sent_bytes + host.endpoint.received_bytes


def start_public_edge(network, declaring_indices=(0, 1)):
    """Return a home node, and a public one that is none of its directory nodes."""
    add_founders(network, 8)
    home = add_home_node(network)
    hosts = home, list_directory_hosts(network, home)[-1]
    start_hosts(network)
    for index in declaring_indices:
        hosts[index].endpoint.set_neighbors([hosts[1 - index].key])
    network.advance_time(40)
    return hosts


@pytest.mark.parametrize("declaring_indices", [(0,), (1,), (0, 1)])
def test_idle_edge_costs_a_public_node_few_bytes_and_stays_open(network, declaring_indices):
    home, public = start_public_edge(network, declaring_indices)
    network.packets.clear()
    network.advance_time(220)
    packets = [item for item in home.get_sent_packets() if item.destination == public.address]
    packets += [item for item in public.get_sent_packets() if item.destination[0] == home.addressing.ipv4_host]
    assert sum(len(packet.data) <= 1 for packet in packets) <= (
        3 if 0 in declaring_indices else 6
    )  # One every 22 s would be 10.
    for _ in range(12):
        assert is_delivered(public, home, timeout_seconds=0.06, byte_count=100)
        network.advance_time(37)


def test_lease_is_honored_after_the_declaration_ends(network):
    home, public = start_public_edge(network, (0,))
    home.endpoint.set_neighbors([])
    network.advance_time(LEASE_SECONDS - 30)
    assert is_delivered(public, home, timeout_seconds=0.06, byte_count=100)
    network.advance_time(LEASE_SECONDS)
    assert not public.endpoint.is_connected(home.key)


def test_unanswered_message_ends_a_lease_within_one_mapping_timeout(network):
    home, public = start_public_edge(network, (0,))
    network.get_delays = lambda packet: []
    assert not is_delivered(public, home, timeout_seconds=MAPPING_SECONDS + 1, byte_count=100)
    assert not public.endpoint.is_connected(home.key)


def test_path_through_a_nat_beyond_the_hop_limit_falls_back_to_whole_keepalives(network):
    home, public = start_public_edge(network, (0,))
    home.send_opener = lambda address, hop_limit: None
    finalize_epochs(network)
    network.advance_time(30)
    results = [is_delivered(public, home, timeout_seconds=67, byte_count=100) for _ in range(20)]
    assert not all(results[:5]) and all(results[5:])


def test_edge_with_traffic_in_both_directions_needs_no_keepalive(network):
    hosts = start_home_nodes(network, 2)
    for host, other in (hosts, hosts[::-1]):
        host.endpoint.set_neighbors([other.key])
    assert is_delivered(*hosts, byte_count=100)
    network.packets.clear()
    for host, other in (hosts, hosts[::-1]) * 10:
        assert is_delivered(host, other, byte_count=100)
    public_hosts = {host.addressing.ipv4_host for host in hosts}
    assert [item for item in network.packets if not item.data and item.destination[0] in public_hosts] == []


def start_strangers(network, has_same_router=False):
    """Return two home nodes. The first has no keys with the directory nodes of the second."""
    add_founders(network, 40)
    target = add_home_node(network)
    start_hosts(network)
    fields = {"ipv4_host": target.addressing.ipv4_host, "lan_index": 1} if has_same_router else {}
    requester = add_home_node(network, **fields)
    start_hosts(network, [requester])
    for directory in list_directory_hosts(network, target)[:4]:
        requester.endpoint._sessions.open_session(directory.key).keys = None
    for host in network.hosts.values():
        host.endpoint._connectivity._timer.cancel()
    network.packets.clear()
    return requester, target


def test_punched_path_costs_few_bytes_and_no_handshake_with_the_directory_node(network):
    requester, target = start_strangers(network)
    previous_bytes = {host: count_bytes(host) for host in network.hosts.values()}
    assert is_delivered(requester, target, timeout_seconds=0.6, byte_count=0)
    added_bytes = {host: count_bytes(host) - byte_count for host, byte_count in previous_bytes.items()}
    assert added_bytes.pop(requester) <= 430 and added_bytes.pop(target) <= 320 and sum(added_bytes.values()) <= 220


def test_replayed_or_altered_lookup_gets_no_reply(network):
    requester, target = start_strangers(network)
    assert is_delivered(requester, target, byte_count=0)
    lookup = network.packets[0]
    assert lookup.data.startswith(lookup_datagrams.MARKER) and target.key[:4] not in lookup.data
    directory = next(host for host in network.hosts.values() if host.address == lookup.destination)
    network.packets.clear()
    for offset in range(1, len(lookup.data)):
        for data in (lookup.data, lookup.data[:offset], lookup.data[:offset] + b"\xff" + lookup.data[offset + 1 :]):
            directory.endpoint.receive_datagram(data, BYSTANDER_ADDRESS)
    network.advance_time(5)
    assert network.packets == []


def test_lookup_takes_a_handshake_after_three_were_ignored(network):
    """Its timestamps are in the past after the clock was set back."""
    requester, target = start_strangers(network)
    for directory in list_directory_hosts(network, target):
        directory.endpoint._sessions.open_session(requester.key).received_lookup_timestamp = 10**6
    finalize_epochs(network)
    assert any(is_delivered(requester, target, byte_count=100) for _ in range(3))


def test_eavesdropper_learns_the_target_of_a_lookup_without_any_secret(network):
    """So a stolen secret that decrypts the lookup adds no secret."""
    requester, target = start_strangers(network)
    assert is_delivered(requester, target, byte_count=0)
    packets = [packet for packet in network.packets if packet.destination[0] == requester.addressing.ipv4_host]
    assert any(packet.data[1:5] == target.key[:4] for packet in packets)


@pytest.mark.parametrize("reachability", [PUNCHABLE, PUBLIC])
def test_lookup_reply_that_a_stolen_secret_has_forged_misdirects_no_message(network, reachability):
    requester, target = start_strangers(network)
    addresses = NodeAddresses(pack_address(BYSTANDER_ADDRESS))
    record = AddressRecord(target.key[:4], 2**31, reachability, addresses)
    record = replace(record, signature=requester.endpoint.address_book.key.sign_message(b"") * (reachability == PUBLIC))
    requester.endpoint.send_message(Peer(target.key), b"", Priority.CONTROL)
    for directory in list_directory_hosts(network, target)[:4]:
        session = copy.copy(directory.endpoint._sessions.open_session(requester.key))
        data = lookup_datagrams.encode_lookup(session, LookupReply(target.key[:4], record), 10**6)
        requester.endpoint.receive_datagram(data, BYSTANDER_ADDRESS)
    assert not any(session.path.pending_lookups for session in requester.endpoint._sessions)
    assert any(is_delivered(requester, target, byte_count=100) for _ in range(3))
    assert {packet.data for packet in network.packets if packet.destination == BYSTANDER_ADDRESS} <= {b""}


@pytest.mark.parametrize("has_same_router", [False, True])
def test_stolen_secret_reveals_no_private_address(network, has_same_router):
    requester, target = start_strangers(network, has_same_router)
    private_addresses = [host.endpoint.address_book.own_record.addresses.local for host in (requester, target)]
    assert all(private_addresses) and is_delivered(requester, target, timeout_seconds=1, byte_count=0)
    datagrams = [packet.data for packet in network.packets if packet.data.startswith(lookup_datagrams.MARKER)]
    plaintexts = []
    for host in (requester, *list_directory_hosts(network, target)[:4]):
        host.restart_endpoint()
        results = (lookup_datagrams.decode_lookup(host.endpoint._sessions, data) for data in datagrams)
        plaintexts += [msgspec.msgpack.encode(result[1]) for result in results if result]
    assert len(plaintexts) == len(datagrams) > 0
    assert not any(address in plaintext for address in private_addresses for plaintext in plaintexts)


def test_stolen_secret_does_not_decrypt_a_lookup_without_a_session(network, request):
    """The open case of journal/key-exchange.md."""
    requester, target = start_strangers(network)
    assert is_delivered(requester, target, byte_count=0)
    lookup = network.packets[0]
    directory = next(host for host in network.hosts.values() if host.address == lookup.destination)
    directory.restart_endpoint()
    request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason="it uses the static keys"))
    assert lookup_datagrams.decode_lookup(directory.endpoint._sessions, lookup.data) is None


def test_overdue_window_opens_few_undeclared_paths(network):
    host, declared, *peers = start_home_nodes(network, 16)
    endpoint, account = host.endpoint, TrafficAccount.BLOCK_DATA
    endpoint.set_neighbors([declared.key])
    for peer in [*peers, declared]:
        endpoint.budget.is_overdue = True
        if not endpoint.is_throttled(peer.key, account):
            endpoint.send_message(peer.peer, b"query", Priority.CONTROL, account=account)
    network.advance_time(3)
    assert (count_open_paths(host, peers), count_open_paths(host, [declared])) == (3, 1)
    assert not endpoint.is_throttled(peers[-1].key, TrafficAccount.DECISION)


def test_full_window_keeps_its_paths_open(network):
    host, peer = start_home_nodes(network, 2)
    peer.endpoint.set_neighbors([host.key])
    network.advance_time(10)
    for _ in range(90):  # The fixture starts a window every few seconds.
        budget = host.endpoint.budget
        host.endpoint.sent_bytes += max(0, budget.get_limit_bytes() - budget.count_window_bytes())
        network.advance_time(1)
        assert peer.endpoint.is_connected(host.key)


def test_node_that_catches_up_retries_its_paths_in_every_epoch_of_the_mesh(network):
    (host,) = start_home_nodes(network, 1)
    paths = host.endpoint._paths
    for _ in range(600):
        paths.retries.try_count_retry(is_awaited=True)
        network.advance_time(1)
    while paths.retries.try_count_retry(is_awaited=True):
        pass
    host.endpoint.budget.lag_epoch_count += 1
    network.advance_time(1.5)
    assert [paths.retries.try_count_retry(is_awaited=True) for _ in range(3)] == [True] * 3


def send_one_way(network, sender, receiver, epoch_count):
    """Send three messages in each epoch, and return how many arrived."""
    previous_count = len(receiver.payloads)
    for _ in range(3 * epoch_count):
        sender.endpoint.send_message(receiver.peer, bytes(100), Priority.CONTROL)
        network.advance_time(5)
    return len(receiver.payloads) - previous_count


def start_one_way_edge(network):
    sender, receiver = start_home_nodes(network, 2)
    sender.endpoint.set_neighbors([receiver.key])
    assert is_delivered(sender, receiver, byte_count=100)
    return sender, receiver


def move_host(network, host):
    """A public node reports the new address."""
    host.set_addressing(host.addressing.renumber_hosts(1))
    host.endpoint.send_message(Peer(next(iter(network.founder_addresses))), b"vote", Priority.CONTROL)


def test_messages_test_a_one_way_path_without_challenges(network):
    sender, receiver = start_one_way_edge(network)
    challenge_bytes = sender.get_counter("sent_challenge_bytes")
    assert send_one_way(network, sender, receiver, 20) == 60
    assert sender.get_counter("sent_challenge_bytes") == challenge_bytes
    assert 0 < receiver.get_counter("sent_probereply_bytes") <= 20 * 46


@pytest.mark.parametrize("moved_index", [0, 1])
def test_one_way_path_recovers_after_either_end_has_moved(network, moved_index):
    hosts = start_one_way_edge(network)
    send_one_way(network, *hosts, 4)
    move_host(network, hosts[moved_index])
    lost_count = 24 - send_one_way(network, *hosts, 8)
    assert lost_count > 0 and send_one_way(network, *hosts, 4) == 12


def test_peer_that_probes_with_every_message_gets_a_bounded_number_of_replies(network):
    sender, receiver = network.add_host(), network.add_host(peer_quota_bytes=80_000)
    sender.endpoint._paths.try_start_probe = lambda message: True
    for _ in range(1000):
        sender.endpoint.send_message(receiver.peer, b"", Priority.CONTROL)
    network.advance_time(50)
    assert len(receiver.payloads) == 1000
    assert 0 < receiver.endpoint.budget.get_spent_share(TrafficAccount.TRANSPORT) < 0.51
