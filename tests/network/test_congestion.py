"""Congestion control at drop-tail bottlenecks, in virtual time."""

import itertools
import random

import pytest

from loom_mesh.network import wire
from loom_mesh.network.congestion import MIN_DATAGRAMS_PER_SECOND, CongestionController
from loom_mesh.network.interface import Priority

RATE = 2_500_000
CHUNK = bytes(65_536)
LIMITS = {
    "uplink_bytes_per_second": RATE,
    "max_uplink_factor": 2,
    "datagram_bytes": 1280,
    "max_message_bytes": 4_000_000,
    "window_limit_bytes": 10**9,
    "peer_quota_bytes": 10**9,
}


class Bottleneck:
    def __init__(self, rate, buffer_seconds=0.5):
        self.rate, self.buffer_seconds, self.idle_time, self.delays = rate, buffer_seconds, 0.0, []

    def queue_packet(self, byte_count, now):
        """Return the delays of the delivered copies."""
        if self.idle_time - now > self.buffer_seconds:
            return []
        self.idle_time = max(self.idle_time, now) + byte_count / self.rate
        self.delays.append(self.idle_time - now)
        return [self.idle_time - now + 0.04]


class Upload:
    """A sender that always has chunks for eight receivers."""

    def __init__(self, network, uplink, loss=0.0):
        self.network, self.sender = network, network.add_host(**LIMITS)
        self.receivers = [network.add_host(**LIMITS) for _ in range(8)]
        self._next_receivers, generator = itertools.cycle(self.receivers), random.Random(0)

        def get_delays(packet):
            is_outbound = packet.source == self.sender.address
            delays = uplink.queue_packet(len(packet.data) + 28, packet.time) if is_outbound else [0.04]
            return delays * (generator.random() >= loss)

        network.get_delays = get_delays

    def measure_goodput(self, seconds, backlog_count=3):
        for receiver in self.receivers:
            receiver.payloads.clear()
        for _ in range(50 * seconds):
            while self.sender.endpoint.count_unsent_bytes() < backlog_count * len(CHUNK):
                self.sender.endpoint.send_message(next(self._next_receivers).peer, CHUNK, Priority.BULK)
            self.network.advance_time(0.02)
        return sum(len(receiver.payloads) for receiver in self.receivers) * len(CHUNK) / seconds


class RenoFlow:
    """A TCP upload that adds a segment to its window in each round trip, and halves the window on a loss."""

    def __init__(self, clock, bottleneck):
        self.delivered_bytes, self._clock, self._bottleneck = 0, clock, bottleneck
        self._window, self._outstanding_count, self._loss_time = 4.0, 0, 0.0
        self._send_segments()

    def _send_segments(self):
        while self._outstanding_count < self._window:
            self._outstanding_count += 1
            now, delays = self._clock.now, self._bottleneck.queue_packet(1500, self._clock.now)
            round_trip_seconds = 0.08 + self._bottleneck.idle_time - now
            self._clock.call_later(round_trip_seconds, lambda now=now, delays=delays: self._handle_ack(now, delays))

    def _handle_ack(self, send_time, is_delivered):
        self._outstanding_count -= 1
        if is_delivered:
            self._window, self.delivered_bytes = self._window + 1 / self._window, self.delivered_bytes + 1448
        elif send_time > self._loss_time:
            self._window, self._loss_time = max(2, self._window / 2), self._clock.now
        self._send_segments()


@pytest.mark.parametrize(("rate", "loss"), [(RATE, 0), (RATE / 4, 0), (1.5 * RATE, 0), (RATE, 0.02), (RATE, 0.05)])
def test_uplink_is_filled_with_a_short_queue(network, rate, loss):
    upload = Upload(network, uplink := Bottleneck(rate), loss)
    upload.measure_goodput(4)
    uplink.delays.clear()
    assert upload.measure_goodput(6) >= 0.9 * rate
    assert max(uplink.delays) < 0.1


def test_rate_follows_a_link_that_slows_down_and_recovers(network):
    upload = Upload(network, uplink := Bottleneck(RATE))
    for uplink.rate in (RATE, RATE / 4, RATE):
        upload.measure_goodput(8)
        uplink.delays.clear()
        assert upload.measure_goodput(4) >= 0.9 * uplink.rate
        assert max(uplink.delays) < 0.1


@pytest.mark.parametrize("is_tcp_first", [False, True])
@pytest.mark.parametrize("buffer_seconds", [0.02, 0.1, 0.5])
def test_a_tcp_upload_and_the_node_each_keep_a_share(network, buffer_seconds, is_tcp_first):
    upload = Upload(network, uplink := Bottleneck(RATE, buffer_seconds))
    if not is_tcp_first:
        upload.measure_goodput(3)
    tcp = RenoFlow(network.clock, uplink)
    network.advance_time(20 * is_tcp_first)
    upload.measure_goodput(5)
    tcp.delivered_bytes = 0
    assert min(upload.measure_goodput(15), tcp.delivered_bytes / 15) >= 0.3 * RATE


def test_slow_receiver_limits_only_its_own_messages(network):
    upload, downlink = Upload(network, Bottleneck(RATE)), Bottleneck(RATE / 8)
    slow_receiver, get_delays = network.add_host(**LIMITS), network.get_delays
    network.get_delays = lambda packet: [
        delay + extra_delay
        for delay in get_delays(packet)
        for extra_delay in (
            downlink.queue_packet(1280, packet.time + delay) if packet.destination == slow_receiver.address else [0]
        )
    ]
    for _ in range(60):
        upload.sender.endpoint.send_message(slow_receiver.peer, CHUNK, Priority.BULK)
    upload.measure_goodput(6, backlog_count=63)
    downlink.delays.clear()
    assert upload.measure_goodput(4, backlog_count=63) >= 0.75 * RATE
    assert len(downlink.delays) * 1280 / 4 > 0.8 * downlink.rate and max(downlink.delays) < 0.25


@pytest.mark.parametrize("sender_count", [3, 6])
def test_senders_share_a_downlink_that_is_as_fast_as_one_uplink(network, sender_count):
    limits = {**LIMITS, "max_uplink_factor": 1}
    receiver, *senders = (network.add_host(**limits) for _ in range(sender_count + 1))
    generator, downlink = random.Random(0), Bottleneck(RATE)

    def get_delays(packet):
        downlink.buffer_seconds = generator.uniform(0.05, 0.1)
        return (
            downlink.queue_packet(len(packet.data), packet.time) if packet.destination == receiver.address else [0.04]
        )

    network.get_delays, payload = get_delays, generator.randbytes(3_700_000)
    for sender in senders:
        sender.endpoint.send_message(receiver.peer, payload, Priority.BULK)
    network.advance_time(1.5 * sender_count * len(payload) / downlink.rate)
    assert receiver.payloads.count(payload) == sender_count
    assert max(sender.endpoint.sent_bytes for sender in senders) < 1.4 * wire.compute_wire_bytes(len(payload), 1280)


@pytest.mark.parametrize("seed", range(3))
def test_false_reports_keep_every_rate_within_its_limits(network, seed):
    generator, controller = random.Random(seed), CongestionController(network.add_host(**LIMITS).limits)
    flows, rates = [controller.create_flow() for _ in range(4)], set()
    for step in range(30_000):
        flow, now = generator.choice(flows), step / 500
        for control in (controller.uplink, flow.control):
            control.record_sent(1280, now)
            rates.add(control.rate)
        if controller.record_fragment(flow, step, 100, now):
            arrival_time = generator.choice([0, now, now + generator.uniform(-9, 9)])
            controller.record_report(flow, wire.Report(step, generator.choice([0, step]), arrival_time), now)
    assert MIN_DATAGRAMS_PER_SECOND * 1280 <= min(rates) < max(rates) <= 2 * RATE
