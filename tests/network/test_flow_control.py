"""Throttles, and the cost of keeping paths open."""

import pytest

from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.interface import Priority
from tests.network.test_connectivity import add_founders, add_home_node, is_delivered, start_hosts


def send_requests(sender, receiver, account, count):
    """Return the number of requests that no throttle has stopped."""
    previous_count = len(receiver.payloads)
    for _ in range(count):
        if not sender.endpoint.is_throttled(receiver.key, account):
            assert is_delivered(sender, receiver, timeout_seconds=0.2, byte_count=20)
            receiver.endpoint.record_request(sender.key, account)
        sender.network.advance_time(1)
    return len(receiver.payloads) - previous_count


def count_bytes(host):
    return host.endpoint.sent_bytes + host.endpoint.received_bytes


def test_throttle_stops_only_the_closed_accounts_and_ends_with_the_epoch(network):
    sender, receiver = network.add_host(), network.add_host()
    assert send_requests(sender, receiver, TrafficAccount.EXCHANGE, 10) == 10
    receiver.endpoint.budget.set_headroom(20_000)
    receiver.endpoint.sent_bytes = int(0.75 * receiver.limits.window_limit_bytes)
    assert send_requests(sender, receiver, TrafficAccount.EXCHANGE, 10) == 2
    assert send_requests(sender, receiver, TrafficAccount.POLLING, 10) == 10
    sender.endpoint.budget.start_window(1)
    assert not sender.endpoint.is_throttled(receiver.key, TrafficAccount.EXCHANGE)


def test_requests_to_a_full_window_grow_with_the_logarithm_of_its_duration(network):
    sender, receiver = network.add_host(), network.add_host()
    receiver.endpoint.sent_bytes = receiver.limits.window_limit_bytes
    assert send_requests(sender, receiver, TrafficAccount.POLLING, 50) == 2
    assert 0 < send_requests(sender, receiver, TrafficAccount.POLLING, 4000) <= 8


def test_peers_that_exceed_their_quota_cause_no_throttle_of_others(network):
    sender, receiver = network.add_host(), network.add_host()
    for flooder in [network.add_host() for _ in range(30)] * 20:
        flooder.endpoint.send_message(receiver.peer, bytes(500), Priority.BULK)
    network.advance_time(10)
    assert receiver.endpoint.received_bytes > 3 * receiver.limits.window_limit_bytes
    assert send_requests(sender, receiver, TrafficAccount.EXCHANGE, 10) == 10


@pytest.mark.parametrize(("is_running", "max_bytes"), [(True, 3000), (False, 1000)])
def test_neighbor_behind_nat_costs_few_bytes_in_a_long_epoch(network, is_running, max_bytes):
    add_founders(network)
    host, control, neighbor = (add_home_node(network) for _ in range(3))
    start_hosts(network)
    host.endpoint.set_neighbors([neighbor.key])
    if not is_running:
        neighbor.endpoint.close()
    network.advance_time(800)
    assert count_bytes(host) - count_bytes(control) < max_bytes
    assert is_delivered(neighbor, host, timeout_seconds=0.06, byte_count=100) == is_running


def test_stalled_node_sends_few_keepalives_and_is_reachable_afterwards(network):
    add_founders(network)
    host, sender = add_home_node(network), add_home_node(network)
    start_hosts(network)
    host.endpoint.set_stalled(True)
    sender.endpoint.set_stalled(True)
    network.packets.clear()
    network.advance_time(800)
    assert sum(not packet.data for packet in network.packets) <= 2 * (37 + 3 * 8)
    host.endpoint.set_stalled(False)
    assert is_delivered(sender, host, timeout_seconds=20)


@pytest.mark.parametrize(("method_name", "argument"), [("set_lag", 3), ("renew_window", 0.5)])
def test_throttle_ends_with_a_block_that_the_sender_lacks_or_with_a_renewal(network, method_name, argument):
    sender, receiver = network.add_host(), network.add_host()
    receiver.endpoint.sent_bytes = receiver.limits.window_limit_bytes
    assert send_requests(sender, receiver, TrafficAccount.SYNC, 10) == 2
    getattr(sender.endpoint.budget, method_name)(argument)
    assert not sender.endpoint.is_throttled(receiver.key, TrafficAccount.SYNC)
