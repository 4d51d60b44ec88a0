"""Nonces, key rotation and the cost of introductions."""

import random

import pytest

from loom_mesh.network import cipher, wire
from loom_mesh.network.interface import Priority
from loom_mesh.network.sessions import (
    MAX_INTRODUCTIONS_PER_HOST,
    MAX_INTRODUCTIONS_PER_SECOND,
    MAX_SEQUENCE_LEAD_SECONDS,
    SessionTable,
)

MEMBER_KEY = bytes(range(32))


def create_table(get_time, exchanged_keys):
    def create_ciphers(key):
        exchanged_keys.append(key)
        return cipher.derive_ciphers(bytes(32), key, b"run")

    return SessionTable(create_ciphers, lambda prefix: [MEMBER_KEY] * MEMBER_KEY.startswith(prefix), get_time)


def test_no_message_rate_reaches_the_sequence_numbers_of_the_next_process():
    session = create_table(lambda: 100, []).open_session(MEMBER_KEY)
    used_sequences = list(iter(lambda: session.allocate_sequence(101), None))
    restart_time = 101 + MAX_SEQUENCE_LEAD_SECONDS
    session = create_table(lambda: restart_time, []).open_session(MEMBER_KEY)
    assert len(set(used_sequences)) == len(used_sequences) > 100_000
    assert session.allocate_sequence(restart_time) > max(used_sequences)


def test_keys_rotate_with_time(network, monkeypatch):
    keys, create_cipher = set(), cipher.AESCCM
    monkeypatch.setattr(cipher, "AESCCM", lambda key, tag_bytes: keys.add(key) or create_cipher(key, tag_bytes))
    sender, receiver = network.add_host(), network.add_host()
    for _ in range(2):
        sender.endpoint.send_message(receiver.peer, b"vote", Priority.CONTROL)
        network.advance_time(4096)
    assert len(keys) == len(receiver.payloads) == 2


@pytest.mark.parametrize(
    ("host_count", "expected_count"), [(1, MAX_INTRODUCTIONS_PER_HOST), (250, MAX_INTRODUCTIONS_PER_SECOND)]
)
def test_forged_introductions_cause_a_bounded_number_of_key_exchanges(host_count, expected_count):
    generator, exchanged_keys = random.Random(0), []
    table = create_table(lambda: 0, exchanged_keys)
    for index in range(5000):
        for key in (generator.randbytes(32), MEMBER_KEY):
            data = wire.encode_header(wire.Kind.MESSAGE, key, introduce=True) + generator.randbytes(20)
            assert table.decrypt_datagram(data, f"192.0.2.{index % host_count}") is None
    assert (len(exchanged_keys), exchanged_keys.count(MEMBER_KEY)) == (expected_count + 1, 1)


def test_newcomer_is_accepted_during_a_flood_from_another_host(network):
    generator, server, newcomer = random.Random(0), network.add_host(), network.add_host(is_registered=False)
    for _ in range(5000):
        data = wire.encode_header(wire.Kind.MESSAGE, generator.randbytes(32), introduce=True) + bytes(20)
        server.endpoint.receive_datagram(data, ("192.0.2.1", 9))
    newcomer.endpoint.send_message(server.peer, b"hello", Priority.CONTROL, introduce=True)
    network.advance_time(0.1)
    assert server.payloads == [b"hello"]
