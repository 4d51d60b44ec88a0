"""Framing, fragmentation and loss repair."""

import random

import pytest

from loom_mesh.network import wire
from loom_mesh.network.interface import Priority

PRODUCTION_LIMITS = {
    "uplink_bytes_per_second": 2_500_000,
    "datagram_bytes": 1280,
    "max_message_bytes": 30_000_000,
    "window_limit_bytes": 104_000_000,
}


def send_requested(sender, receiver, payload, priority=Priority.BULK, **options):
    receiver.endpoint.expect_bytes(sender.key, len(payload))
    sender.endpoint.send_message(receiver.peer, payload, priority, **options)


def test_small_message_costs_one_datagram_with_16_bytes_of_overhead(network):
    sender, receiver = network.add_host(), network.add_host()
    sender.endpoint.send_message(receiver.peer, b"plaintext!", Priority.CONTROL)
    network.advance_time(100)
    assert (receiver.payloads, receiver.senders) == ([b"plaintext!"], [sender.peer])
    assert [len(packet.data) for packet in network.packets] == [26]
    assert b"plaintext" not in network.packets[0].data
    assert sender.endpoint.sent_bytes == receiver.endpoint.received_bytes == 54


@pytest.mark.parametrize("datagram_bytes", [256, 700])
def test_requested_messages_of_boundary_sizes_arrive_without_any_quota(network, datagram_bytes):
    limits = {**PRODUCTION_LIMITS, "datagram_bytes": datagram_bytes, "peer_quota_bytes": 0}
    capacity = datagram_bytes - 48 - wire.compute_overhead_bytes(2)
    for size in [0, 1, *(count * capacity + extra for count in (1, 2, 255, 256) for extra in range(-1, 4))]:
        sender, receiver = network.add_host(**limits), network.add_host(**limits)
        payload = random.Random(size).randbytes(size)
        send_requested(sender, receiver, payload)
        network.advance_time(1)
        assert receiver.payloads == [payload]
        assert sender.endpoint.sent_bytes == wire.compute_wire_bytes(size, datagram_bytes)
    assert max(len(packet.data) for packet in network.packets) + 48 == datagram_bytes


def test_oversized_payload_is_refused(network):
    with pytest.raises(ValueError, match="40001 bytes exceeds max_message_bytes=40000"):
        network.add_host().endpoint.send_message(network.add_host().peer, bytes(40_001), Priority.BULK)


@pytest.mark.parametrize("lost_indices", [{0}, {3}, {7}, {6, 7}, {0, 2, 4}, {2, 3, 4, 5, 6, 7}])
def test_only_lost_fragments_are_resent(network, lost_indices):
    sender, receiver = network.add_host(), network.add_host()
    network.get_delays = lambda packet: (
        [] if packet.source == sender.address and len(sender.get_sent_packets()) - 1 in lost_indices else [0.05]
    )
    payload = random.Random(1).randbytes(4880)
    send_requested(sender, receiver, payload)
    network.advance_time(15)
    assert receiver.payloads == [payload]
    assert len(sender.get_sent_packets()) == 8 + len(lost_indices)
    assert receiver.endpoint.get_inbound_progress(sender.key) == len(payload)
    assert not receiver.endpoint.has_partial_message(sender.key)
    assert network.clock.count_timers() == 0


@pytest.mark.parametrize("jitter_seconds", [0, 0.01, 0.04])
def test_large_message_survives_loss_reordering_and_duplication(network, jitter_seconds):
    generator = random.Random(0)
    sender, receiver = network.add_host(**PRODUCTION_LIMITS), network.add_host(**PRODUCTION_LIMITS)
    network.get_delays = lambda packet: [
        0.1 + generator.uniform(0, jitter_seconds) for _ in range(generator.choices([0, 1, 2], [5, 93, 2])[0])
    ]
    payload = generator.randbytes(5_000_000)
    send_requested(sender, receiver, payload)
    network.advance_time(8)
    assert receiver.payloads == [payload]
    assert sender.endpoint.sent_bytes < 1.08 * wire.compute_wire_bytes(len(payload), 1280)
    assert receiver.endpoint.sent_bytes < 0.01 * len(payload)


def test_sender_ten_times_slower_gets_no_nack(network):
    sender, receiver = network.add_host(uplink_bytes_per_second=192.5), network.add_host()
    for size in (5000, 1200, 2500):
        send_requested(sender, receiver, bytes(size))
    network.advance_time(100)
    assert len(receiver.payloads) == 3
    assert receiver.endpoint.sent_bytes == 0


def test_preempted_message_is_not_resent(network):
    sender, receiver, other = network.add_host(), network.add_host(), network.add_host()
    send_requested(sender, receiver, bytes(3000), Priority.PREFETCH)
    network.advance_time(0.5)
    send_requested(sender, other, bytes(30_000), Priority.URGENT)
    network.advance_time(40)
    assert other.arrival_times[0] < receiver.arrival_times[0]
    assert sender.get_counter("repaired_fragments") == 0
    assert receiver.get_counter("sent_nack_datagrams") <= 2


def test_cancelled_message_is_aborted_after_one_nack(network):
    sender, receiver = network.add_host(), network.add_host()
    send_requested(sender, receiver, bytes(5000), tag="obsolete")
    send_requested(sender, receiver, b"current", tag="current")
    network.advance_time(0.5)
    sender.endpoint.cancel_messages("obsolete")
    network.advance_time(60)
    assert receiver.payloads == [b"current"]
    assert sender.endpoint.get_queued_bytes(Priority.BACKGROUND) == 0
    assert (receiver.get_counter("sent_nack_datagrams"), receiver.get_counter("partial_messages")) == (1, 0)


def test_partial_message_of_a_dead_sender_expires(network):
    sender, receiver = network.add_host(), network.add_host()
    send_requested(sender, receiver, bytes(5000))
    network.get_delays = lambda packet: []
    network.advance_time(300)
    assert 1 <= receiver.get_counter("sent_nack_datagrams") <= 6
    assert receiver.get_counter("partial_messages") == network.clock.count_timers() == 0


def test_unregistered_peers_exchange_messages_after_an_introduction(network):
    server, joiner = network.add_node(None, is_founder=True), network.add_node(None)
    for payload, introduce in [(b"introduced", True), (b"known", False)]:
        joiner.endpoint.send_message(server.peer, payload, Priority.CONTROL, introduce=introduce)
    network.advance_time(1)
    send_requested(server, joiner, bytes(9000), Priority.BACKGROUND)
    network.advance_time(10)
    assert (server.payloads, joiner.payloads) == ([b"introduced", b"known"], [bytes(9000)])


def test_key_prefix_collision_is_resolved_by_authentication(network):
    sender, receiver = network.add_host(), network.add_host()
    network.registry[sender.key[:4]].insert(0, sender.key[:4] + bytes(range(28)))
    sender.endpoint.send_message(receiver.peer, b"vote", Priority.CONTROL)
    network.advance_time(1)
    assert receiver.senders == [sender.peer]


def test_duplicate_that_a_nack_caused_counts_in_the_window(network):
    sender, receiver = network.add_host(), network.add_host()
    network.get_delays = lambda packet: [5 if packet is network.packets[0] else 0.05]
    send_requested(sender, receiver, bytes(1800))
    network.advance_time(5.01)
    assert receiver.payloads == [bytes(1800)] and receiver.get_counter("discarded_bytes") > 0
    assert (
        receiver.endpoint.budget.count_window_bytes() == receiver.endpoint.sent_bytes + receiver.endpoint.received_bytes
    )
