"""The send rate of long messages under loss."""

import random

import pytest

from loom_mesh.network import wire
from loom_mesh.network.congestion import RateController
from loom_mesh.network.interface import Priority

LINK_BYTES_PER_SECOND = 2_500_000


@pytest.mark.parametrize("sender_count", [3, 6])
def test_senders_share_a_downlink_that_is_as_fast_as_one_uplink(network, sender_count):
    limits = {"datagram_bytes": 1280, "max_message_bytes": 4_000_000, "window_limit_bytes": 104_000_000}
    receiver, *senders = (
        network.add_host(uplink_bytes_per_second=LINK_BYTES_PER_SECOND, **limits) for _ in range(sender_count + 1)
    )
    generator, idle_time = random.Random(0), 0.0

    def get_delays(packet):
        nonlocal idle_time
        if packet.destination != receiver.address:
            return [0.04]
        if idle_time - packet.time > generator.uniform(0.05, 0.1):
            return []
        idle_time = max(idle_time, packet.time) + len(packet.data) / LINK_BYTES_PER_SECOND
        return [idle_time - packet.time + 0.04]

    network.get_delays, payload = get_delays, generator.randbytes(3_700_000)
    for sender in senders:
        receiver.endpoint.expect_bytes(sender.key, len(payload))
        sender.endpoint.send_message(receiver.peer, payload, Priority.BULK)
    network.advance_time(1.5 * sender_count * len(payload) / LINK_BYTES_PER_SECOND)
    assert receiver.payloads.count(payload) == sender_count
    assert max(sender.endpoint.sent_bytes for sender in senders) < 1.4 * wire.compute_wire_bytes(len(payload), 1280)


def test_random_loss_does_not_lower_the_rate():
    controller, generator = RateController(), random.Random(0)
    controller.record_losses([index for index in range(5000) if generator.random() < 0.05], 5000, now=0)
    assert controller.get_rate_share(0) == 1


def test_rate_falls_once_per_round_trip_and_recovers():
    controller = RateController()
    controller.record_losses(range(0, 100, 2), 300, now=0)
    share = controller.get_rate_share(0)
    assert 0.35 < share < 0.5
    controller.record_losses(range(100, 300, 2), 310, now=0)
    assert controller.get_rate_share(0) == share
    assert controller.get_rate_share(60) == 1


def test_reported_losses_cannot_stop_a_message():
    controller = RateController()
    for start in range(0, 1000, 100):
        controller.record_losses(range(start, start + 100), start + 100, now=0)
    assert controller.get_rate_share(0) == 1 / 8
