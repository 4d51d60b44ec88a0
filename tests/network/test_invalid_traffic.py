"""Forged, replayed, excessive and malformed datagrams on the in-memory network."""

import itertools
import random

import pytest
from cryptography.exceptions import InvalidTag
from msgspec.msgpack import encode

from loom_mesh.chain.reachability import PUBLIC
from loom_mesh.network import wire
from loom_mesh.network.addresses import pack_address
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.cipher import CipherSuite, X25519KeyPair
from loom_mesh.network.interface import Peer, Priority
from loom_mesh.network.path_messages import Challenge, DialRequest, Response
from loom_mesh.network.paths import AMPLIFICATION_FACTOR
from loom_mesh.network.sessions import MAX_UNSOLICITED_SESSIONS
from loom_mesh.network.wire import HandshakeType, Kind
from tests.network.conftest import exchange_keys

OTHER_ADDRESS = ("192.0.2.1", 9)


def encrypt_datagram(sender, receiver, kind, plaintext, requests_report=False):
    session = sender.endpoint._sessions.open_session(receiver.key)
    keys = session.keys or exchange_keys(sender, receiver).keys
    cipher = keys.send_cipher if keys else CipherSuite().create_cipher(bytes(32))  # The handshake was refused.
    return wire.encrypt_datagram(cipher, wire.encode_header(kind, sender.key, requests_report), plaintext)


def inject_datagram(sender, receiver, kind, sequence, body, source=None):
    data = encrypt_datagram(sender, receiver, kind, sequence.to_bytes(wire.SEQUENCE_BYTES) + body)
    receiver.endpoint.receive_datagram(data, source or sender.address)


@pytest.mark.parametrize("is_registered", [False, True])
@pytest.mark.parametrize("datagram_index", [0, 1, 2], ids=["initiation", "response", "message"])
def test_datagram_is_bound_to_its_bytes_run_and_direction(network, is_registered, datagram_index):
    sender, receiver = network.add_node(PUBLIC if is_registered else None), network.add_node(PUBLIC, is_founder=True)
    network.get_delays = lambda packet: [0.05] * (len(network.packets) <= datagram_index)
    sender.endpoint.send_message(receiver.peer, b"vote", Priority.CONTROL)
    network.advance_time(0.2)
    data = network.packets[-1].data
    source, target = (receiver, sender) if datagram_index == 1 else (sender, receiver)
    previous_bytes = [host.endpoint.received_bytes for host in (source, target)]
    network.packets.clear()
    network.get_delays = lambda packet: []
    for offset in range(len(data)):
        target.endpoint.receive_datagram(data[:offset], OTHER_ADDRESS)
        for bit in range(8):
            modified = data[:offset] + bytes([data[offset] ^ 1 << bit]) + data[offset + 1 :]
            target.endpoint.receive_datagram(modified, source.address)
    source.endpoint.receive_datagram(data[:1] + target.key[:4] + data[5:], target.address)
    assert [host.endpoint.received_bytes for host in (source, target)] == previous_bytes
    assert len(network.packets) <= 3 and all(packet.data[0] == HandshakeType.RESET for packet in network.packets)
    target.run_id = b"other"
    target.restart_endpoint()
    target.endpoint.receive_datagram(data, source.address)
    assert (source.payloads, target.payloads, target.endpoint.received_bytes) == ([], [], 0)
    assert not any(session.receive_keys or session.path.address for session in target.endpoint._sessions)


@pytest.mark.parametrize("key", [bytes(32), b"short"])
def test_invalid_peer_key_is_ignored(network, key):
    host = network.add_host()
    host.endpoint.send_message(Peer(key), b"vote", Priority.CONTROL)
    host.endpoint.expect_bytes(key, 100)
    host.endpoint.receive_datagram(bytes([HandshakeType.INTRODUCTION]) + key + bytes(60), OTHER_ADDRESS)
    assert (network.packets, host.get_counter("sessions")) == ([], 0)


def test_replays_change_neither_deliveries_nor_quota_nor_address(network):
    client, server = network.add_host(), network.add_host()
    client.endpoint.send_message(server.peer, bytes(1500), Priority.BULK)
    client.endpoint.send_message(server.peer, b"vote", Priority.BULK)
    network.advance_time(5)
    recorded_packets = list(network.packets)
    client.restart_endpoint()
    for packet in recorded_packets * 100:
        server.endpoint.receive_datagram(packet.data, OTHER_ADDRESS)
    server.endpoint.send_message(Peer(client.key), b"reply", Priority.CONTROL)
    client.endpoint.send_message(server.peer, bytes(2000), Priority.BULK)
    network.advance_time(5)
    assert (server.payloads, client.payloads) == ([bytes(1500), b"vote", bytes(2000)], [b"reply"])
    assert sum(packet.destination == OTHER_ADDRESS for packet in network.packets) == 0


def test_restarted_receiver_rejects_replays_after_one_current_datagram(network):
    client, server = network.add_host(), network.add_host()
    for payload in (b"first", b"second"):
        client.endpoint.send_message(server.peer, payload, Priority.CONTROL)
    network.advance_time(5)
    server.restart_endpoint()
    server.endpoint.receive_datagram(network.packets[0].data, OTHER_ADDRESS)
    client.endpoint.send_message(server.peer, b"current", Priority.CONTROL)
    network.advance_time(1)
    server.endpoint.receive_datagram(network.packets[1].data, OTHER_ADDRESS)
    server.endpoint.send_message(Peer(client.key), b"reply", Priority.CONTROL)
    network.advance_time(1)
    assert client.payloads == [b"reply"]


def test_sender_whose_clock_was_set_back_loses_no_message(network):
    sender, receiver = network.add_host(), network.add_host()
    for payload in (b"before", b"next", b"after"):
        sender.endpoint.send_message(receiver.peer, payload, Priority.CONTROL)
        network.advance_time(1)
        if payload == b"before":
            sender.restart_endpoint(clock_offset_seconds=-3600)
    assert receiver.payloads == [b"before", b"next", b"after"]


def test_empty_message_needs_a_valid_tag(network):
    sender, receiver = network.add_host(), network.add_host()
    network.get_delays = lambda packet: []
    sender.endpoint.send_message(receiver.peer, b"", Priority.CONTROL)
    data = network.packets[0].data
    receiver.endpoint.receive_datagram(data[:-1] + bytes([data[-1] ^ 1]), sender.address)
    assert receiver.payloads == []
    receiver.endpoint.receive_datagram(data, sender.address)
    assert receiver.payloads == [b""]


def test_equal_fragments_and_messages_have_different_keystreams(network):
    sender, receiver = network.add_host(), network.add_host()
    for _ in range(2):
        sender.endpoint.send_message(receiver.peer, bytes(1800), Priority.BULK)
    network.advance_time(10)
    assert len({packet.data[100:116] for packet in sender.get_sent_packets()}) == 6


def test_bytes_beyond_the_quota_are_dropped_and_grants_outlive_the_window(network):
    sender, receiver = network.add_host(), network.add_host()
    for _ in range(20):
        sender.endpoint.send_message(receiver.peer, bytes(456), Priority.BULK)
    network.advance_time(10)
    assert len(receiver.payloads) == 8
    assert receiver.endpoint.received_bytes == 10_000
    for starts_window in (False, True):
        receiver.endpoint.expect_bytes(sender.key, 9000)
        if starts_window:
            receiver.endpoint.budget.start_window()
        for _ in range(2):
            sender.endpoint.send_message(receiver.peer, bytes(9000), Priority.BULK)
        network.advance_time(15)
    assert receiver.payloads[8:] == [bytes(9000)] * 2


@pytest.mark.parametrize("is_registered", [False, True])
def test_flood_from_many_keys_leaves_room_in_the_window(network, is_registered):
    receiver, honest = network.add_host(), network.add_host()
    network.get_delays = lambda packet: [0.05] if honest.address in (packet.source, packet.destination) else []
    for _ in range(300):
        sender = network.add_host(is_registered)
        inject_datagram(sender, receiver, Kind.SHORT_FRAGMENT, 1, bytes([1, 3]) + bytes(500))
        inject_datagram(sender, receiver, Kind.MESSAGE, 2, bytes(500))
        inject_datagram(sender, receiver, Kind.PATH, 3, encode(Challenge(0, b"")))
    network.advance_time(50)
    assert receiver.endpoint.budget.try_spend(TrafficAccount.CONSENSUS, 6000)
    assert receiver.endpoint.sent_bytes <= (0.25 if is_registered else 0.12) * 80_000
    assert is_registered or receiver.get_counter("sessions") == MAX_UNSOLICITED_SESSIONS
    honest.endpoint.send_message(receiver.peer, b"vote", Priority.CONTROL)
    receiver.endpoint.send_message(honest.peer, bytes(3000), Priority.BULK)
    network.advance_time(5)
    assert (receiver.payloads[-1], honest.payloads) == (b"vote", [bytes(3000)])


@pytest.mark.parametrize("is_registered", [False, True])
@pytest.mark.parametrize("reply_bytes", [10, 500, 20_000])
def test_replies_to_an_unvalidated_address_are_bounded(network, reply_bytes, is_registered):
    server, client = network.add_node(PUBLIC, is_founder=True), network.add_host(is_registered)
    network.founder_addresses[client.key] = OTHER_ADDRESS
    for sequence in range(0, 10, 2):
        inject_datagram(client, server, Kind.MESSAGE, sequence, b"request", source=OTHER_ADDRESS)
        for _ in range(10):
            server.endpoint.send_message(server.senders[-1], bytes(reply_bytes), Priority.CONTROL)
        inject_datagram(client, server, Kind.PATH, sequence + 1, encode(Response(0, b"")), source=OTHER_ADDRESS)
    network.advance_time(300)
    assert 0 < server.endpoint.sent_bytes <= AMPLIFICATION_FACTOR * server.endpoint.received_bytes


def test_false_nacks_obtain_a_bounded_number_of_repairs(network):
    sender, receiver = network.add_host(), network.add_host()
    network.get_delays = lambda packet: []
    sender.endpoint.send_message(receiver.peer, bytes(12_160), Priority.BULK)
    message_sequence = wire.decode_sequence(network.packets[0].data[wire.HEADER_BYTES :])
    for sequence in range(50):
        network.advance_time(1)
        inject_datagram(receiver, sender, Kind.NACK, sequence, wire.encode_nack(message_sequence, 255, range(1000))[0])
    assert len(sender.get_sent_packets()) == 20 + 14


@pytest.mark.parametrize("seed", range(4))
def test_random_authenticated_datagrams_leave_no_state_behind(network, seed):
    generator = random.Random(seed)
    receiver = network.add_host(peer_quota_bytes=10**6, window_seconds=5)
    senders = [network.add_host(is_registered=index > 0) for index in range(3)]
    network.get_delays = lambda packet: []
    for step in range(2500):
        sender = generator.choice(senders)
        prefix = bytes(generator.choice([0, 0, 0, 1, 2, 3, 60, 255]) for _ in range(generator.randrange(14)))
        body = prefix + bytes(generator.choice([0, 0, 100 - len(prefix), 600 - len(prefix)]))
        sequence = (step // 4 + generator.randrange(-8, 8)) % 2**24
        inject_datagram(sender, receiver, generator.choice(sorted(set(Kind) - {Kind.HANDSHAKE})), sequence, body)
        if step % 20 == 0:
            priority = generator.choice(list(Priority))
            receiver.endpoint.send_message(sender.peer, bytes(generator.randrange(3000)), priority, tag=step % 3)
            receiver.endpoint.expect_bytes(sender.key, generator.randrange(3000))
            receiver.endpoint.cancel_messages(generator.randrange(9))
            network.advance_time(generator.expovariate(2))
        assert receiver.get_counter("unrequested_partial_bytes") <= receiver.limits.buffer_bytes
    assert all(receiver.get_counter(name) for name in ("malformed_bytes", "sent_nack_datagrams", "partial_messages"))
    network.advance_time(300)
    assert receiver.endpoint.get_queued_bytes(Priority.BACKGROUND) == 0
    assert receiver.get_counter("partial_messages") == network.clock.count_timers() == 0


def list_available_bytes(host):
    return [host.endpoint.budget.get_available_bytes(account) for account in TrafficAccount]


def capture_messages(network, sender, receiver, count=3):
    for _ in range(count):
        sender.endpoint.send_message(receiver.peer, b"old", Priority.CONTROL)
    network.advance_time(5)
    receiver.payloads.clear()
    return [packet.data for packet in sender.get_sent_packets()]


@pytest.mark.parametrize("has_forged_source", [False, True])
@pytest.mark.parametrize("clock_offset_seconds", [-3600, 0, 3600])
def test_restarted_receiver_drops_replays_of_a_stopped_sender(network, clock_offset_seconds, has_forged_source):
    client, server = network.add_host(), network.add_node(PUBLIC)
    client.restart_endpoint(clock_offset_seconds)
    datagrams = capture_messages(network, client, server)
    client.endpoint.close()
    server.restart_endpoint()
    for data in datagrams:
        server.endpoint.receive_datagram(data, client.address if has_forged_source else OTHER_ADDRESS)
    network.advance_time(5)
    assert (server.payloads, server.endpoint.is_connected(client.key)) == ([], False)


@pytest.mark.parametrize("is_registered", [False, True])
def test_restarted_receiver_delivers_current_messages_and_no_replay_before_or_after_them(network, is_registered):
    client, server = network.add_host(is_registered), network.add_host()
    datagrams = capture_messages(network, client, server, 6)
    server.restart_endpoint()
    for data in datagrams[:3] * 20:
        server.endpoint.receive_datagram(data, OTHER_ADDRESS)
    for payload in (b"vote", bytes(1500)):
        client.endpoint.send_message(server.peer, payload, Priority.BULK, introduce=not is_registered)
    network.advance_time(5)
    for data in datagrams:
        server.endpoint.receive_datagram(data, client.address)
    assert sorted(server.payloads) == [bytes(1500), b"vote"]


@pytest.mark.parametrize("is_requested", [False, True])
def test_restarted_receiver_drops_replays_during_a_flood_of_new_keys(network, is_requested):
    client, server = network.add_node(None), network.add_node(PUBLIC, is_founder=True)
    client.endpoint.send_message(server.peer, b"old" * 100, Priority.CONTROL, introduce=True)
    network.advance_time(5)
    datagrams = [packet.data for packet in client.get_sent_packets()]
    client.endpoint.close()
    server.restart_endpoint()
    for index in range(100):
        sender = network.add_host(is_registered=False)
        inject_datagram(sender, server, Kind.MESSAGE, 0, bytes(max(1, 500 - 10 * index)))
    server.payloads.clear()
    server.endpoint.set_over_quota_handler(server.record_message)
    if is_requested:
        server.endpoint.expect_bytes(client.key, 1000)
    for data in datagrams:
        server.endpoint.receive_datagram(data, OTHER_ADDRESS)
    assert (server.payloads, server.endpoint.is_connected(client.key)) == ([], False)


def test_peers_that_initiate_at_the_same_time_connect(network):
    first, second = (network.add_node(PUBLIC, is_founder=True) for _ in range(2))
    for _ in range(3):
        for host, other in ((first, second), (second, first)):
            host.endpoint.send_message(other.peer, b"vote", Priority.CONTROL)
        network.advance_time(1)
    assert first.payloads == second.payloads == [b"vote"] * 3
    assert first.get_counter("sent_handshake_datagrams") == 2


@pytest.mark.parametrize("flood", ["stranger", "reports", "replay", "malformed", "keepalive"])
def test_dropped_bytes_close_no_account(network, flood):
    receiver = network.add_host(peer_quota_bytes=7000, window_seconds=600)
    sender = network.add_host(is_registered=flood not in ("stranger", "reports"))
    datagram = capture_messages(network, sender, receiver)[0]
    first_sequence = wire.decode_sequence(datagram[wire.HEADER_BYTES :]) + 10
    initial_bytes, network.get_delays = list_available_bytes(receiver), lambda packet: []
    for sequence in (number % 2**24 for number in range(first_sequence, first_sequence + 3000)):
        if flood == "stranger":
            inject_datagram(sender, receiver, Kind.MESSAGE, sequence, bytes(400))
        elif flood == "malformed":
            inject_datagram(sender, receiver, Kind.SHORT_FRAGMENT, sequence, bytes([5, 3]) + bytes(100))
        elif flood == "reports":
            plaintext = sequence.to_bytes(wire.SEQUENCE_BYTES) + bytes([0, 200]) + bytes(100)
            data = encrypt_datagram(sender, receiver, Kind.SHORT_FRAGMENT, plaintext, requests_report=True)
            receiver.endpoint.receive_datagram(data, sender.address)
        else:
            receiver.endpoint.receive_datagram(datagram if flood == "replay" else b"", sender.address)
        network.advance_time(0.1)
    assert receiver.endpoint.budget.find_closed_account() is None
    for initial, remaining in zip(initial_bytes, list_available_bytes(receiver), strict=True):
        assert initial - remaining <= receiver.limits.unregistered_quota_bytes


def test_nacks_to_an_unvalidated_address_are_bounded(network):
    sender, receiver = network.add_host(), network.add_host(window_seconds=600)
    inject_datagram(sender, receiver, Kind.SHORT_FRAGMENT, 1, bytes([2, 3]) + bytes(64), source=OTHER_ADDRESS)
    network.advance_time(300)
    assert receiver.get_counter("partial_messages") == 1
    assert receiver.endpoint.sent_bytes <= AMPLIFICATION_FACTOR * receiver.endpoint.received_bytes


@pytest.mark.parametrize(
    ("is_registered", "sender_count"),
    [
        (False, 1),
        (False, 30),
        (True, 2),
        (True, 30),
    ],
)
def test_path_requests_leave_transport_bytes_for_other_peers(network, is_registered, sender_count):
    receiver = network.add_node(PUBLIC, is_founder=True, limits={"peer_quota_bytes": 6600})
    request = encode(DialRequest(0, tuple(pack_address(("10.9.9.9", port)) for port in range(1, 6))))
    for _ in range(sender_count):
        sender = network.add_host(is_registered)
        for sequence in range(100):
            inject_datagram(sender, receiver, Kind.PATH, sequence, request)
    assert receiver.endpoint.budget.get_available_bytes(TrafficAccount.TRANSPORT) >= (4000 if is_registered else 13_000)


def test_restarted_receiver_gets_a_later_message_after_two_round_trips_and_no_earlier_one(network):
    client, server = network.add_host(), network.add_host()
    datagrams = capture_messages(network, client, server)
    server.restart_endpoint()
    client.endpoint.send_message(server.peer, b"vote", Priority.CONTROL)
    network.advance_time(0.26)
    for data in datagrams:
        server.endpoint.receive_datagram(data, client.address)
    assert server.payloads == [b"vote"]


def record_opening(network, clock_offset_seconds=0):
    """Return two hosts with unmodified endpoints, and all datagrams of the first, its initiation included."""
    client, server = (network.add_node(PUBLIC, is_founder=True) for _ in range(2))
    client.restart_endpoint(clock_offset_seconds)
    return client, server, capture_messages(network, client, server)


@pytest.mark.parametrize("case", ["stopped_sender", "before_first_response", "clock_is_ahead"])
def test_restarted_receiver_delivers_no_replay_of_a_recent_message(network, case):
    client, server, _ = record_opening(network, 3600 * (case == "clock_is_ahead"))
    datagrams = capture_messages(network, client, server, 1)
    if case != "before_first_response":
        client.endpoint.close()
    server.restart_endpoint()
    for _ in range(2):
        for data in (datagrams[-1], *datagrams):
            server.endpoint.receive_datagram(data, OTHER_ADDRESS if case == "clock_is_ahead" else client.address)
        network.advance_time(5)
    assert server.payloads == []


def test_stolen_secret_does_not_decrypt_the_datagrams_of_an_earlier_process(network):
    """The thief has both secrets, and runs each side of the recorded handshake again."""
    client, server, datagrams = record_opening(network)
    response, network.get_delays = server.get_sent_packets()[0].data, lambda packet: []
    for host in (client, server):
        host.restart_endpoint()
    server.endpoint.receive_datagram(datagrams[0], client.address)
    client.endpoint.send_message(server.peer, b"new", Priority.CONTROL)
    client.endpoint.receive_datagram(response[:1] + network.packets[-1].data[5:9] + response[5:], server.address)
    assert client.endpoint._sessions.get_session(server.key).keys is None
    (keys,) = server.endpoint._sessions.get_session(client.key).receive_keys
    assert b"old" not in b"".join(datagrams)
    for data, cipher in itertools.product(datagrams[1:], (keys.send_cipher, keys.receive_cipher)):
        with pytest.raises(InvalidTag):
            wire.decrypt_datagram(cipher, data)


@pytest.mark.parametrize("has_client_secret", [False, True])
def test_stolen_secret_does_not_impersonate_a_peer_to_its_owner(network, has_client_secret):
    """The server's secret yields `ss` and so a valid initiation, but not `se`. The client's is the control."""
    client, server, thief = network.add_node(PUBLIC), network.add_node(PUBLIC, is_founder=True), network.add_node(None)
    own_static = X25519KeyPair((client if has_client_secret else server).node_key.transport_secret)
    own_static.public_key = client.key
    static_secret = X25519KeyPair(server.node_key.transport_secret).compute_shared_secret(client.key)
    session = thief.endpoint._sessions.open_session(server.key)
    session.pair = session.pair._replace(own_static=own_static, static_secret=static_secret)
    thief.endpoint.transport_key = client.key
    thief.endpoint.send_message(server.peer, b"forged", Priority.CONTROL)
    network.advance_time(30)
    assert server.get_sent_packets()[0].data[0] == HandshakeType.RESPONSE
    assert server.payloads == [b"forged"] * has_client_secret


@pytest.mark.parametrize("restarted_index", [None, 0, 1])
def test_replayed_initiation_replaces_no_session_and_gets_at_most_one_shorter_response(network, restarted_index):
    *hosts, datagrams = record_opening(network)
    client, server = hosts
    if restarted_index is not None:
        hosts[restarted_index].restart_endpoint()
    capture_messages(network, client, server)
    keys = server.endpoint._sessions.get_session(client.key).keys
    for _ in range(100):
        server.endpoint.receive_datagram(datagrams[0], OTHER_ADDRESS)
        network.advance_time(1)
    assert server.endpoint._sessions.get_session(client.key).keys is keys
    assert sum(len(item.data) for item in network.packets if item.destination == OTHER_ADDRESS) < len(datagrams[0])
    for host, other in (hosts, hosts[::-1]):
        host.endpoint.send_message(other.peer, b"vote", Priority.CONTROL)
    network.advance_time(0.06)
    assert client.payloads == server.payloads == [b"vote"]


def test_forged_resets_cause_few_handshakes_and_no_duplicate_or_loss(network):
    client, server, _ = record_opening(network)
    for index in range(200):
        client.endpoint.send_message(server.peer, bytes([index]), Priority.CONTROL)
        client.endpoint.receive_datagram(wire.encode_reset(network.packets[-1].data), server.address)
        network.advance_time(1)
    assert server.payloads == [bytes([index]) for index in range(200)]
    assert 1 < client.get_counter("sent_handshake_datagrams") <= 12


@pytest.mark.parametrize(("address_count", "max_count"), [(1, 10), (3000, 64 + 31)])
def test_undecryptable_datagrams_get_few_and_shorter_replies(network, address_count, max_count):
    host, data = network.add_host(), wire.encode_header(Kind.MESSAGE, bytes(32)) + bytes(11)
    for index in range(3000):
        host.endpoint.receive_datagram(data, (OTHER_ADDRESS[0], 1 + index % address_count))
        network.advance_time(0.01)
    assert 0 < len(network.packets) <= max_count and all(len(item.data) < len(data) for item in network.packets)


def test_initiations_of_one_member_get_a_bounded_number_of_responses(network):
    member, server = network.add_host(), network.add_host()
    session, network.get_delays = member.endpoint._sessions.open_session(server.key), lambda packet: []
    for _ in range(1000):
        data = member.endpoint._handshaker._key_exchange.create_initiation(session, None, False, b"")
        server.endpoint.receive_datagram(data, OTHER_ADDRESS)
    network.advance_time(10)
    assert 0 < server.endpoint.sent_bytes <= server.limits.peer_quota_bytes / 2
