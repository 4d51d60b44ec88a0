"""Forged, replayed, excessive and malformed datagrams on the in-memory network."""

import contextlib
import random

import pytest
from cryptography.exceptions import InvalidTag
from msgspec.msgpack import encode

from loom_mesh.chain.reachability import PUBLIC
from loom_mesh.crypto.keys import KEY_PREFIX_BYTES
from loom_mesh.network import wire
from loom_mesh.network.addresses import pack_address
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.cipher import derive_ciphers
from loom_mesh.network.interface import Peer, Priority
from loom_mesh.network.path_messages import Challenge, DialRequest, Response
from loom_mesh.network.paths import AMPLIFICATION_FACTOR
from loom_mesh.network.sessions import MAX_UNSOLICITED_SESSIONS, StoredSequence
from loom_mesh.network.wire import Kind

OTHER_ADDRESS = ("192.0.2.1", 9)


def inject_datagram(sender, receiver, kind, sequence, body, source=None):
    header = wire.encode_header(kind, sender.key, introduce=True)
    cipher, _ = derive_ciphers(sender.node_key.transport_secret, receiver.key, sender.run_id)
    data = wire.encrypt_datagram(cipher, header, sequence.to_bytes(wire.SEQUENCE_BYTES) + body)
    receiver.endpoint.receive_datagram(data, source or sender.address)


@pytest.mark.parametrize("is_registered", [False, True])
def test_datagram_is_bound_to_its_bytes_run_and_direction(network, is_registered):
    sender, receiver = network.add_host(is_registered), network.add_host()
    other_run = network.add_host(run_id=b"other")
    network.get_delays = lambda packet: []
    for host in (receiver, other_run):
        sender.endpoint.send_message(host.peer, b"vote", Priority.CONTROL)
    data, other_run_data = (packet.data for packet in network.packets)
    for offset in range(len(data)):
        receiver.endpoint.receive_datagram(data[:offset], sender.address)
        for bit in range(8):
            modified = data[:offset] + bytes([data[offset] ^ 1 << bit]) + data[offset + 1 :]
            receiver.endpoint.receive_datagram(modified, sender.address)
    other_run.endpoint.receive_datagram(other_run_data, sender.address)
    sender.endpoint.receive_datagram(data[:1] + receiver.key[:4] + data[5:], receiver.address)
    for host in (sender, receiver, other_run):
        assert (host.payloads, host.endpoint.received_bytes) == ([], 0)
    assert receiver.endpoint.budget.count_window_bytes() == 0
    # A registered key gets its one session before authentication, so that forgeries cause no further key exchange.
    sessions = receiver.endpoint._sessions
    assert [(session.transport_key, session.received_mask, session.path.address) for session in sessions] == [
        (sender.key, 0, None)
    ] * is_registered


@pytest.mark.parametrize("key", [bytes(32), b"short"])
def test_invalid_peer_key_is_ignored(network, key):
    host = network.add_host()
    host.endpoint.send_message(Peer(key), b"vote", Priority.CONTROL)
    host.endpoint.expect_bytes(key, 100)
    host.endpoint.receive_datagram(wire.encode_header(Kind.MESSAGE, key, True) + bytes(60), OTHER_ADDRESS)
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
    assert sum(packet.destination == OTHER_ADDRESS for packet in network.packets) == 1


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


def test_sender_whose_clock_was_set_back_loses_one_message(network):
    sender, receiver = network.add_host(), network.add_host()
    for payload in (b"before", b"lost", b"after"):
        sender.endpoint.send_message(receiver.peer, payload, Priority.CONTROL)
        network.advance_time(1)
        if payload == b"before":
            sender.restart_endpoint(clock_offset_seconds=-3600)
    assert receiver.payloads == [b"before", b"after"]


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
        sender.endpoint.send_message(receiver.peer, bytes(454), Priority.BULK)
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
    for sequence in range(50):
        network.advance_time(1)
        inject_datagram(receiver, sender, Kind.NACK, sequence, wire.encode_nack(0, 255, range(1000))[0])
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
        sequence = (step // 4 + generator.randrange(-8, 8)) % 2**40
        inject_datagram(sender, receiver, generator.choice(list(Kind)), sequence, body)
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
    sequences = server.endpoint.list_sequences() if clock_offset_seconds > 0 else None
    server.restart_endpoint()
    if sequences:
        server.endpoint.restore_sequences(sequences)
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
    assert server.payloads == [b"vote", bytes(1500)]


@pytest.mark.parametrize("is_requested", [False, True])
def test_restarted_receiver_drops_replays_during_a_flood_of_new_keys(network, is_requested):
    client, server = network.add_host(is_registered=False), network.add_host()
    client.endpoint.send_message(server.peer, b"old" * 100, Priority.CONTROL, introduce=True)
    network.advance_time(5)
    datagram = client.get_sent_packets()[0].data
    client.endpoint.close()
    server.restart_endpoint()
    for index in range(100):
        sender = network.add_host(is_registered=False)
        sequence = int(server.endpoint.get_sequence_time() * 4096)
        inject_datagram(sender, server, Kind.MESSAGE, sequence, bytes(max(1, 500 - 10 * index)))
    server.payloads.clear()
    refused_payloads = []
    server.endpoint.set_over_quota_handler(lambda peer, payload: refused_payloads.append(payload))
    if is_requested:
        server.endpoint.expect_bytes(client.key, 1000)
    server.endpoint.receive_datagram(datagram, OTHER_ADDRESS)
    assert (server.payloads, server.endpoint.is_connected(client.key)) == ([], False)
    assert refused_payloads == ([] if is_requested else [b"old" * 100])  # A newcomer's ticket arrives this way.


def test_peers_that_hold_each_others_datagrams_connect(network):
    first, second = network.add_host(), network.add_host()
    for host, other in ((first, second), (second, first)):
        host.endpoint.restore_sequences({other.key: StoredSequence(1000, None)})
        host.endpoint.send_message(other.peer, b"vote", Priority.CONTROL)
    network.advance_time(1)
    assert first.payloads == second.payloads == [b"vote"]


@pytest.mark.parametrize("flood", ["stranger", "reports", "replay", "malformed", "keepalive"])
def test_dropped_bytes_close_no_account(network, flood):
    receiver = network.add_host(peer_quota_bytes=7000, window_seconds=600)
    sender = network.add_host(is_registered=flood not in ("stranger", "reports"))
    datagram = capture_messages(network, sender, receiver)[0]
    cipher, _ = derive_ciphers(sender.node_key.transport_secret, receiver.key, sender.run_id)
    report_header = wire.encode_header(Kind.SHORT_FRAGMENT, sender.key, True, True)
    initial_bytes, network.get_delays = list_available_bytes(receiver), lambda packet: []
    for sequence in range(10, 3010):
        if flood == "stranger":
            inject_datagram(sender, receiver, Kind.MESSAGE, sequence, bytes(400))
        elif flood == "malformed":
            inject_datagram(sender, receiver, Kind.SHORT_FRAGMENT, sequence, bytes([5, 3]) + bytes(100))
        elif flood == "reports":
            plaintext = sequence.to_bytes(wire.SEQUENCE_BYTES) + bytes([0, 200]) + bytes(100)
            receiver.endpoint.receive_datagram(wire.encrypt_datagram(cipher, report_header, plaintext), sender.address)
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


def test_stored_sequence_admits_a_later_message_at_once_and_no_earlier_one(network):
    client, server = network.add_host(), network.add_host()
    datagrams, sequences = capture_messages(network, client, server), server.endpoint.list_sequences()
    server.restart_endpoint()
    server.endpoint.restore_sequences(sequences)
    client.endpoint.send_message(server.peer, b"vote", Priority.CONTROL)
    network.advance_time(0.06)
    for data in datagrams:
        server.endpoint.receive_datagram(data, client.address)
    assert server.payloads == [b"vote"]


@pytest.mark.parametrize("case", ["after_stored_sequence", "before_first_response", "clock_is_ahead"])
def test_restarted_receiver_delivers_no_replay_of_a_recent_message(network, request, case):
    """The open cases of journal/bugs/replays-after-restart.md."""
    client, server = network.add_host(), network.add_host()
    client.restart_endpoint(3600 * (case == "clock_is_ahead"))
    capture_messages(network, client, server)
    sequences = server.endpoint.list_sequences()
    datagram = capture_messages(network, client, server, 1)[-1]
    if case != "before_first_response":
        client.endpoint.close()
    server.restart_endpoint()
    server.endpoint.restore_sequences(sequences if case == "after_stored_sequence" else None)
    for _ in range(2):
        server.endpoint.receive_datagram(datagram, OTHER_ADDRESS if case == "clock_is_ahead" else client.address)
        network.advance_time(5)
    assert server.payloads in ([], [b"old"])
    request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason="the replay is delivered once"))
    assert server.payloads == []


def test_stolen_secret_does_not_decrypt_the_datagrams_of_an_earlier_process(network, request):
    client, server = network.add_host(), network.add_host()
    data = capture_messages(network, client, server)[-1]
    for host in (client, server):
        host.restart_endpoint()
    _, cipher = derive_ciphers(server.node_key.transport_secret, client.key, server.run_id)
    header_bytes, plaintext = 1 + (wire.KEY_BYTES if data[0] & wire.INTRODUCE_FLAG else KEY_PREFIX_BYTES), b""
    with contextlib.suppress(InvalidTag):
        plaintext = wire.decrypt_datagram(cipher, data[:header_bytes], data[header_bytes:])
    request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason="there is no forward secrecy"))
    assert b"old" not in plaintext


def test_stolen_secret_does_not_impersonate_a_peer_to_its_owner(network, request):
    client, server = network.add_host(), network.add_host()
    _, cipher = derive_ciphers(server.node_key.transport_secret, client.key, server.run_id)
    header, sequence = (
        wire.encode_header(Kind.MESSAGE, client.key, True),
        int(server.endpoint.get_sequence_time() * 4096),
    )
    data = wire.encrypt_datagram(cipher, header, sequence.to_bytes(wire.SEQUENCE_BYTES) + b"forged")
    server.endpoint.receive_datagram(data, OTHER_ADDRESS)
    request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason="both directions share a secret"))
    assert server.payloads == []
