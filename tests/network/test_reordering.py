import random

import pytest

from loom_mesh.network import wire
from loom_mesh.network.interface import Priority

PAYLOAD = bytes(4700)


def transfer_messages(network, receiver, senders, message_count=4):
    for _ in range(message_count):
        for sender in senders:
            receiver.endpoint.expect_bytes(sender.key, len(PAYLOAD))
            sender.endpoint.send_message(receiver.peer, PAYLOAD, Priority.BULK)
        network.advance_time(20)


@pytest.mark.parametrize("is_repair", [False, True])
@pytest.mark.parametrize("fragment_count", [2, 128, 129, 300])
def test_repair_flag_does_not_alter_the_last_index(fragment_count, is_repair):
    encoded = wire.encode_fragment(bytes(64 * fragment_count), fragment_count - 1, fragment_count, is_repair)
    assert wire.decode_fragment(*encoded) == (fragment_count - 1, fragment_count, bytes(64), is_repair)


@pytest.mark.parametrize("seed", range(8))
def test_delayed_fragments_cause_few_duplicates(network, seed):
    generator, receiver = random.Random(seed), network.add_host()
    network.get_delays = lambda packet: [generator.uniform(0, 10)]
    transfer_messages(network, receiver, [network.add_host() for _ in range(2)])
    assert receiver.payloads == [PAYLOAD] * 8
    assert receiver.get_counter("discarded_bytes") < 0.3 * 8 * len(PAYLOAD)
    assert receiver.endpoint.get_jitter_seconds() >= 10
    network.advance_time(2 * receiver.limits.window_seconds)
    assert receiver.endpoint.get_jitter_seconds() == 0


def test_one_late_peer_does_not_lengthen_the_timeouts_for_others(network):
    generator, receiver = random.Random(0), network.add_host()
    network.get_delays = lambda packet: [generator.uniform(0, 10)]
    transfer_messages(network, receiver, [network.add_host()])
    assert (receiver.payloads, receiver.endpoint.get_jitter_seconds()) == ([PAYLOAD] * 4, 0)


def test_slow_repairs_are_not_taken_for_reordering(network):
    generator, receiver = random.Random(0), network.add_host()
    network.get_delays = lambda packet: [0.5] * (generator.random() > 0.2)
    senders = [network.add_host() for _ in range(3)]
    transfer_messages(network, receiver, senders)
    assert all(sender.get_counter("repaired_fragments") for sender in senders)
    assert receiver.endpoint.get_jitter_seconds() == 0
