"""Nonces, key rotation and the cost of introductions."""

import random

import pytest

from loom_mesh.chain.reachability import PUBLIC
from loom_mesh.network import sessions
from loom_mesh.network.cipher import X25519KeyPair
from loom_mesh.network.interface import Priority
from loom_mesh.network.sessions import KEY_LIFETIME_SECONDS, MAX_INTRODUCTIONS_PER_HOST, MAX_INTRODUCTIONS_PER_SECOND
from loom_mesh.network.wire import HandshakeType


def forge_introduction(generator, key):
    return bytes([HandshakeType.INTRODUCTION]) + key + generator.randbytes(47)


def get_keys(host, peer):
    return host.endpoint._sessions.get_session(peer.key).keys


@pytest.mark.parametrize("is_answered", [False, True])
def test_no_key_encrypts_more_than_its_limit_of_messages(network, monkeypatch, is_answered):
    monkeypatch.setattr(sessions, "MAX_MESSAGES_PER_KEY", 20)
    sender, receiver, used_keys = network.add_host(), network.add_host(), set()
    network.get_delays = lambda packet: [0.05] * (is_answered or packet.source == sender.address)
    for _ in range(60):
        sender.endpoint.send_message(receiver.peer, b"vote", Priority.CONTROL)
        used_keys.add(get_keys(sender, receiver))
        network.advance_time(10)
    assert max(keys.sent_count for keys in used_keys) <= 20
    assert len(receiver.payloads) == 60 if is_answered else len(receiver.payloads) <= 20


def test_sequence_numbers_wrap_around(network):
    sender, receiver = network.add_host(), network.add_host()
    sender.endpoint._sessions.open_session(receiver.key).next_sequence = 2**24 - 3
    for index in range(6):
        sender.endpoint.send_message(receiver.peer, bytes([index]), Priority.CONTROL)
    network.advance_time(1)
    for packet in list(network.packets):
        receiver.endpoint.receive_datagram(packet.data, sender.address)
    assert receiver.payloads == [bytes([index]) for index in range(6)]


def test_keys_rotate_with_time(network):
    sender, receiver, used_keys = network.add_host(), network.add_host(), set()
    for _ in range(3):
        sender.endpoint.send_message(receiver.peer, b"vote", Priority.CONTROL)
        network.advance_time(1.6 * KEY_LIFETIME_SECONDS)
        used_keys.add(get_keys(sender, receiver))
    assert len(used_keys) == len(receiver.payloads) == 3


@pytest.mark.parametrize("seconds", [20, 900, 100_000])
def test_restored_process_repeats_no_nonce_and_loses_no_message(network, seconds):
    sender, receiver = (network.add_node(PUBLIC, is_founder=True) for _ in range(2))
    for index in range(12):  # Each snapshot precedes the message b"original".
        sender.endpoint.send_message(receiver.peer, b"first", Priority.CONTROL)
        network.advance_time(1)
        session = sender.endpoint._sessions.get_session(receiver.key)
        next_sequence = session.next_sequence
        sender.endpoint.send_message(receiver.peer, b"original", Priority.CONTROL)
        network.advance_time(seconds)
        session.next_sequence = next_sequence
        sender.endpoint.handle_clock_jump(seconds)
        for host, other in ((sender, receiver), (receiver, sender)):
            host.endpoint.send_message(other.peer, bytes([index]), Priority.CONTROL)
            network.advance_time(5)
            assert other.payloads[-1] == bytes([index])
    assert len(receiver.payloads) == 3 * len(sender.payloads) == 36


@pytest.mark.parametrize("restarted_index", [0, 1])
def test_restart_of_either_side_loses_no_later_message(network, restarted_index):
    hosts = [network.add_node(PUBLIC, is_founder=True) for _ in range(2)]
    for step in range(10):
        hosts[restarted_index].endpoint.close()
        hosts[restarted_index].restart_endpoint()
        for host, other in (hosts, hosts[::-1])[: 1 + step % 2]:
            host.endpoint.send_message(other.peer, bytes([step]), Priority.CONTROL)
        network.advance_time(1.5)
    assert [[payload[0] for payload in host.payloads] for host in hosts] == [list(range(1, 10, 2)), list(range(10))]


@pytest.mark.parametrize(
    ("host_count", "expected_count"), [(1, MAX_INTRODUCTIONS_PER_HOST), (250, MAX_INTRODUCTIONS_PER_SECOND)]
)
def test_forged_introductions_cause_a_bounded_number_of_key_exchanges(network, monkeypatch, host_count, expected_count):
    generator, exchanged_keys, compute_secret = random.Random(0), [], X25519KeyPair.compute_shared_secret
    server, member = network.add_host(), network.add_host()
    monkeypatch.setattr(
        X25519KeyPair,
        "compute_shared_secret",
        lambda pair, key: exchanged_keys.append(key) or compute_secret(pair, key),
    )
    for index in range(5000):
        for key in (generator.randbytes(32), member.key):
            server.endpoint.receive_datagram(forge_introduction(generator, key), (f"192.0.2.{index % host_count}", 9))
    # The checksum passes one forgery in 65,536, which then costs one more exchange.
    assert expected_count + 1 <= len(exchanged_keys) <= expected_count + 2
    assert (exchanged_keys.count(member.key), network.packets) == (1, [])


def test_newcomer_is_accepted_during_a_flood_from_another_host(network):
    generator, server, newcomer = random.Random(0), network.add_node(PUBLIC, is_founder=True), network.add_node(None)
    for _ in range(5000):
        server.endpoint.receive_datagram(forge_introduction(generator, generator.randbytes(32)), ("192.0.2.1", 9))
    newcomer.endpoint.send_message(server.peer, b"hello", Priority.CONTROL, introduce=True)
    network.advance_time(0.2)
    assert server.payloads == [b"hello"]
