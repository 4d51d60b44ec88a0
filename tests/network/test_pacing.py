"""Rates, priorities, queue bounds and the sending side of the window."""

import random

import pytest

from loom_mesh.network.interface import Priority
from loom_mesh.network.pacer import TIMER_SLACK_SECONDS

FRAME_HEADER_BYTES = 28 + 14


@pytest.mark.parametrize("tick_seconds", [None, 0.0156])
@pytest.mark.parametrize(("rate", "datagram_bytes"), [(1925, 700), (50_000, 700), (2_500_000, 1280)])
def test_pacer_fills_a_token_bucket_shaper_without_overrunning_it(network, rate, datagram_bytes, tick_seconds):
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
        sender.endpoint.send_message(peer, bytes(generator.randrange(600)), Priority.CONTROL)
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
    assert sender.endpoint.get_queued_bytes(Priority.BULK) == 2 * (2000 + 4 * 48)
    sender.endpoint.send_message(receiver.peer, b"vote", Priority.CONTROL)
    network.advance_time(10)
    assert [payload[:1] for payload in receiver.payloads] == [b"v", b"b", b"c", b"a"]
    assert receiver.arrival_times[0] == 0.05


def test_each_priority_stops_at_its_share_of_the_window(network):
    network.get_delays = lambda packet: []
    sender = network.add_host(uplink_bytes_per_second=1e6, control_reserve_share=0.05, background_stop_share=0.85)
    peer = network.add_host().peer
    for priority, limit_bytes in [(Priority.BACKGROUND, 20_000), (Priority.BULK, 76_000), (Priority.CONTROL, 80_000)]:
        for _ in range(200):
            sender.endpoint.send_message(peer, bytes(454), priority)
        network.advance_time(1)
        assert sender.endpoint.sent_bytes == sender.endpoint.get_window_bytes() == limit_bytes
    sender.endpoint.start_window()
    network.advance_time(59)
    assert sender.endpoint.sent_bytes == 160_000
    network.advance_time(2)
    assert sender.endpoint.sent_bytes == 160_000 + 68_000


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


def test_window_renews_only_a_full_interval_after_renewal_is_enabled(network):
    endpoint = network.add_host().endpoint
    endpoint.set_renewal(None)
    network.advance_time(600)
    endpoint.set_renewal(60)
    network.advance_time(59)
    assert endpoint.get_window_index() == 0
    network.advance_time(2)
    assert endpoint.get_window_index() == 1


def test_only_the_first_renewal_of_an_epoch_carries_the_used_bytes(network):
    endpoint, peer = network.add_host().endpoint, network.add_host().peer
    carried_bytes = []
    for _ in range(2):
        endpoint.send_message(peer, bytes(454), Priority.CONTROL)
        network.advance_time(61)
        carried_bytes.append(endpoint.get_carried_bytes())
    assert carried_bytes == [500, 0]


def test_only_a_few_requests_for_a_commit_certificate_pass_a_full_window(network):
    network.get_delays = lambda packet: []
    endpoint, peer = network.add_host(uplink_bytes_per_second=1e6).endpoint, network.add_host().peer
    for priority, payload, expected_bytes in (
        (Priority.CONTROL, bytes(454), 80_000),
        (Priority.FINALIZATION, bytes(24), 80_700),
    ):
        for _ in range(200):
            endpoint.send_message(peer, payload, priority)
        network.advance_time(10)
        assert endpoint.sent_bytes == expected_bytes


def test_full_window_blocks_votes_for_one_interval_although_renewal_is_disabled(network):
    network.get_delays = lambda packet: []
    endpoint, peer = network.add_host(uplink_bytes_per_second=1e6).endpoint, network.add_host().peer
    endpoint.set_renewal(None)
    for _ in range(200):
        endpoint.send_message(peer, bytes(446), Priority.CONTROL)
    network.advance_time(59)
    assert endpoint.get_queued_bytes(Priority.CONTROL) > 0
    network.advance_time(2)
    assert (endpoint.get_queued_bytes(Priority.CONTROL), endpoint.get_window_index()) == (0, 1)
