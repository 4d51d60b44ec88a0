"""Rates, priorities and queue bounds."""

import itertools
import math
import random

import pytest

from loom_mesh.chain.reachability import PUBLIC
from loom_mesh.network import congestion
from loom_mesh.network.bundles import MAX_MESSAGE_COUNT, join_payloads, split_payload
from loom_mesh.network.interface import Priority
from loom_mesh.network.paths import MAX_WAIT_SECONDS
from loom_mesh.network.rate_control import TIMER_SLACK_SECONDS

FRAME_HEADER_BYTES = 28 + 14
SHORT_PRIORITIES = Priority.VOTE, Priority.CONTROL


@pytest.mark.parametrize("tick_seconds", [None, 0.0156])
@pytest.mark.parametrize(("rate", "datagram_bytes"), [(1925, 700), (50_000, 700), (2_500_000, 1280)])
def test_pacer_fills_a_token_bucket_shaper_without_overrunning_it(
    network, monkeypatch, rate, datagram_bytes, tick_seconds
):
    monkeypatch.setattr(congestion, "MIN_DATAGRAMS_PER_SECOND", math.inf)  # The rate stays fixed.
    network.clock.tick_seconds = tick_seconds
    network.get_delays = lambda packet: []
    generator = random.Random(0)
    sender = network.add_host(
        uplink_bytes_per_second=rate, datagram_bytes=datagram_bytes, window_limit_bytes=10**9, max_message_bytes=10**7
    )
    peer = network.add_host().peer
    network.advance_time(100)
    sender.endpoint.send_message(peer, bytes(2_000_000), Priority.BULK)
    while sender.endpoint.get_queued_bytes(Priority.BULK):
        sender.endpoint.send_message(peer, bytes(generator.randrange(600)), generator.choice(SHORT_PRIORITIES))
        network.advance_time(generator.expovariate(rate / 3000))
    burst_bytes = 2 * (datagram_bytes + 14) + rate * TIMER_SLACK_SECONDS
    tokens, previous_time = burst_bytes, 0
    for packet in network.packets:
        tokens = min(burst_bytes, tokens + rate * (packet.time - previous_time)) - len(packet.data) - FRAME_HEADER_BYTES
        previous_time = packet.time
        assert tokens >= 0
    assert sum(len(packet.data) + FRAME_HEADER_BYTES for packet in network.packets) > 0.99 * rate * (
        previous_time - 100
    )


def test_priorities_preempt_between_fragments_and_keep_their_order(network):
    sender, receiver = network.add_host(), network.add_host(peer_quota_bytes=80_000)
    for label, priority in [(b"a", Priority.BACKGROUND), (b"b", Priority.BULK), (b"c", Priority.BULK)]:
        sender.endpoint.send_message(receiver.peer, label * 2000, priority)
    assert sender.endpoint.get_queued_bytes(Priority.URGENT) == 0
    assert sender.endpoint.get_queued_bytes(Priority.BULK) == 2 * (2000 + 4 * 46)
    sender.endpoint.send_message(receiver.peer, b"vote", Priority.VOTE)
    network.advance_time(10)
    assert [payload[:1] for payload in receiver.payloads] == [b"v", b"b", b"c", b"a"]
    assert receiver.arrival_times[0] == 0.05


def test_full_queue_drops_its_oldest_messages(network):
    sender, receiver = network.add_host(), network.add_host(peer_quota_bytes=10**6)
    for index in range(1000):
        sender.endpoint.send_message(receiver.peer, index.to_bytes(400), Priority.BULK)
    assert sender.endpoint.get_queued_bytes(Priority.BULK) <= sender.limits.buffer_bytes
    network.advance_time(300)
    assert receiver.payloads[-1] == (999).to_bytes(400)
    assert len(receiver.payloads) + sender.get_counter("queue_overflow_messages") == 1000


def test_close_cancels_every_timer(network):
    sender, receiver = network.add_host(), network.add_host()
    sender.endpoint.send_message(receiver.peer, bytes(3000), Priority.BULK)
    network.advance_time(0.2)
    assert network.clock.count_timers() == 2
    sender.endpoint.close()
    receiver.endpoint.close()
    assert network.clock.count_timers() == 0


def test_vote_passes_the_control_messages_that_wait_for_the_uplink(network):
    sender, receiver = network.add_host(), network.add_host()
    for _ in range(10):
        sender.endpoint.send_message(receiver.peer, b"announcement", Priority.CONTROL)
    sender.endpoint.send_message(receiver.peer, b"vote", Priority.VOTE)
    network.advance_time(10)
    assert len(receiver.payloads) == 11 and receiver.payloads.index(b"vote") == 2
    assert sender.get_counter("vote_messages") == 1
    assert sender.get_counter("vote_wait_milliseconds") == round(1000 * 2 * (12 + 16 + FRAME_HEADER_BYTES) / 1925)


@pytest.mark.parametrize("priority", SHORT_PRIORITIES)
def test_control_messages_build_no_long_queue_beyond_a_slow_uplink(network, priority):
    sender, receiver = network.add_host(uplink_bytes_per_second=400, datagram_bytes=1280), network.add_host()
    for _ in range(50):
        sender.endpoint.send_message(receiver.peer, bytes(50), priority)
    assert 0 < sender.endpoint.sent_bytes < 2 * 400


def test_path_is_retried_after_its_waiting_messages_have_overflowed(network):
    sender, receiver = network.add_node(PUBLIC, is_founder=True), network.add_node(PUBLIC, is_founder=True)
    receiver.endpoint.close()
    while True:
        sender.endpoint.send_message(receiver.peer, bytes(3000), Priority.BULK)
        if not sender.endpoint._paths.waiting_bytes:
            break
    network.advance_time(300)
    sender.endpoint.send_message(receiver.peer, bytes(3000), Priority.BULK)
    assert sender.endpoint._paths.waiting_bytes
    network.advance_time(2 * MAX_WAIT_SECONDS)
    assert not sender.endpoint._paths.waiting_bytes


def test_gossip_for_one_peer_shares_datagrams_and_keeps_its_order(network):
    sender, receivers = network.add_host(), [network.add_host(), network.add_host()]
    for receiver in receivers:
        sender.endpoint.send_message(receiver.peer, b"first", Priority.CONTROL)
    network.advance_time(10)
    packet_count, payloads = len(network.packets), [bytes([index]) * 90 for index in range(10)]
    for payload, receiver in itertools.product(payloads, receivers):
        sender.endpoint.send_message(receiver.peer, payload, Priority.GOSSIP)
    network.advance_time(10)
    assert [receiver.payloads[1:] for receiver in receivers] == [payloads] * 2
    assert len(network.packets) - packet_count == 4 and not sender.endpoint.get_queued_bytes(Priority.BACKGROUND)


@pytest.mark.parametrize("payload", [join_payloads([b"a"] * (MAX_MESSAGE_COUNT + 1)), join_payloads([b"abc"])[:-1]])
def test_malformed_bundle_stays_one_message(payload):
    assert split_payload(payload) == [payload]


def test_copies_of_a_certificate_leave_a_fast_relay_without_a_timer(network):
    sender = network.add_host(uplink_bytes_per_second=5000, datagram_bytes=1280)
    peer = network.add_host().peer
    sender.endpoint.send_message(peer, bytes(1100), Priority.BULK)
    for _ in range(6):
        sender.endpoint.send_message(peer, bytes(570), Priority.BROADCAST)
    assert not sender.endpoint.get_queued_bytes(Priority.BACKGROUND)
