"""Credit, and the cost of keeping paths open."""

import pytest

from loom_mesh.chain.byte_table import ViewReserve
from loom_mesh.network import wire
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.interface import Priority
from tests.network.test_connectivity import add_founders, add_home_node, is_delivered, start_hosts


def route_messages(receiver, reply=None):
    """The first byte of each payload names its account."""

    def handle_message(peer, payload):
        receiver.record_message(peer, payload)
        receiver.endpoint.record_request(peer.transport_key, TrafficAccount(payload[0]))
        if reply and not receiver.endpoint.is_throttled(peer.transport_key, TrafficAccount(payload[0])):
            receiver.endpoint.send_message(peer, reply, Priority.CONTROL)

    receiver.endpoint._on_message = handle_message


def send_request(sender, receiver, account):
    if not sender.endpoint.is_throttled(receiver.key, account):
        sender.endpoint.send_message(receiver.peer, bytes([account]) * 100, Priority.CONTROL)


def send_requests(sender, receiver, account, count, reply=None):
    """Return the number of requests that had credit."""
    route_messages(receiver, reply)
    previous_count = len(receiver.payloads)
    for _ in range(count):
        send_request(sender, receiver, account)
        sender.network.advance_time(1)
    return len(receiver.payloads) - previous_count


@pytest.fixture
def revoked_pair(network):
    sender, receiver = network.add_host(), network.add_host()
    receiver.endpoint.sent_bytes = receiver.limits.window_limit_bytes
    assert send_requests(sender, receiver, TrafficAccount.SYNC, 10) == 1
    return sender, receiver


def count_bytes(host):
    return host.endpoint.sent_bytes + host.endpoint.received_bytes


def test_credit_costs_no_byte_in_a_window_with_room(network):
    sender, receiver = network.add_host(), network.add_host()
    assert send_requests(sender, receiver, TrafficAccount.EXCHANGE, 10) == 10
    assert sender.endpoint.sent_bytes == 10 * wire.compute_wire_bytes(100, sender.limits.datagram_bytes)
    assert receiver.endpoint.sent_bytes == 0


def test_revocation_stops_only_the_closed_accounts(network):
    sender, receiver = network.add_host(), network.add_host()
    receiver.endpoint.budget.set_view_reserve(40_000)
    receiver.endpoint.sent_bytes = int(0.65 * receiver.limits.window_limit_bytes)
    assert send_requests(sender, receiver, TrafficAccount.EXCHANGE, 10) == 2
    assert send_requests(sender, receiver, TrafficAccount.POLLING, 10) == 10


def test_reply_carries_the_revocation(network):
    sender, receiver = network.add_host(), network.add_host()
    receiver.endpoint.sent_bytes = receiver.limits.window_limit_bytes
    assert send_requests(sender, receiver, TrafficAccount.POLLING, 10, reply=b"reply") == 1
    assert (sender.payloads, len(receiver.get_sent_packets())) == ([b"reply"], 1)


def test_reply_and_commit_certificate_need_no_credit(revoked_pair):
    sender, receiver = revoked_pair
    assert send_requests(sender, receiver, TrafficAccount.FINALITY, 2) == 2
    assert send_requests(receiver, sender, TrafficAccount.SYNC, 1, reply=bytes([TrafficAccount.SYNC])) == 1
    assert receiver.payloads[-1] == bytes([TrafficAccount.SYNC])


@pytest.mark.parametrize("account", [TrafficAccount.DECISION, TrafficAccount.CONSENSUS, TrafficAccount.EXCHANGE])
def test_lagging_receiver_gets_one_window_of_bytes_from_many_senders(network, account):
    receiver, senders = network.add_host(peer_quota_bytes=7000), [network.add_host() for _ in range(50)]
    receiver.endpoint.budget.set_view_reserve(10_000)
    route_messages(receiver)
    for second in range(40):
        for sender in senders:
            sender.endpoint.budget.start_window(second // 20)
            send_request(sender, receiver, account)
            network.advance_time(1 / len(senders))
    assert 0.85 < count_bytes(receiver) / receiver.limits.window_limit_bytes < 1 / 0.95


def test_requests_to_a_full_window_grow_with_the_logarithm_of_its_duration(network):
    sender, receiver = network.add_host(), network.add_host()
    receiver.endpoint.sent_bytes = receiver.limits.window_limit_bytes
    assert send_requests(sender, receiver, TrafficAccount.POLLING, 50) == 1
    assert 0 < send_requests(sender, receiver, TrafficAccount.POLLING, 4000) <= 8


def test_peers_that_exceed_their_quota_cause_no_revocation_for_others(network):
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


@pytest.mark.parametrize("method_name", ["start_window", "renew_window"])
def test_receiver_grants_credit_again_with_its_own_allowance(network, revoked_pair, method_name):
    sender, receiver = revoked_pair
    sender.endpoint.budget.start_window(1)
    assert sender.endpoint.is_throttled(receiver.key, TrafficAccount.SYNC)
    getattr(receiver.endpoint.budget, method_name)()
    network.advance_time(0.1)
    assert not sender.endpoint.is_throttled(receiver.key, TrafficAccount.SYNC)


def test_any_short_datagram_of_a_restarted_receiver_is_a_grant(network, revoked_pair):
    sender, receiver = revoked_pair
    receiver.restart_endpoint()
    receiver.endpoint.send_message(sender.peer, b"poll", Priority.CONTROL)
    network.advance_time(2)
    assert not sender.endpoint.is_throttled(receiver.key, TrafficAccount.SYNC)


@pytest.mark.parametrize(("epoch", "lag_epoch_count", "seconds"), [(4, 0, 0), (0, 4, 0), (0, 0, 120)])
def test_revocation_expires_if_the_grant_is_lost(network, revoked_pair, epoch, lag_epoch_count, seconds):
    sender, receiver = revoked_pair
    sender.endpoint.budget.start_window(epoch)
    sender.endpoint.budget.lag_epoch_count = lag_epoch_count
    network.advance_time(seconds)
    assert not sender.endpoint.is_throttled(receiver.key, TrafficAccount.SYNC)


@pytest.mark.parametrize(("message_count", "is_counted"), [(12, True), (20, False)])
def test_bytes_beyond_the_quota_of_a_member_count_until_they_are_a_flood(network, message_count, is_counted):
    sender, receiver = network.add_host(), network.add_host()
    available_bytes = receiver.endpoint.budget.get_available_bytes(TrafficAccount.CONSENSUS)
    for _ in range(message_count):
        sender.endpoint.send_message(receiver.peer, bytes(500), Priority.BULK)
    network.advance_time(10)
    assert len(receiver.payloads) == 7
    counted_bytes = available_bytes - receiver.endpoint.budget.get_available_bytes(TrafficAccount.CONSENSUS)
    assert counted_bytes == is_counted * count_bytes(receiver)


def test_neighbor_has_twice_the_quota(network):
    sender, receiver = network.add_host(), network.add_host()
    receiver.endpoint.set_neighbors([sender.key])
    for _ in range(20):
        sender.endpoint.send_message(receiver.peer, bytes(500), Priority.BULK)
    network.advance_time(10)
    assert len(receiver.payloads) == 14


def test_full_window_drops_its_queued_uploads_for_votes(network):
    sender, receiver = network.add_host(), network.add_host()
    receiver.endpoint.sent_bytes = receiver.limits.window_limit_bytes // 2
    for _ in range(80):
        receiver.endpoint.send_message(sender.peer, bytes(500), Priority.BULK)
    assert not receiver.endpoint.budget.get_available_bytes(TrafficAccount.CONSENSUS)
    assert send_requests(sender, receiver, TrafficAccount.CONSENSUS, 3) == 3
    assert receiver.endpoint.budget.get_available_bytes(TrafficAccount.CONSENSUS) > 30_000


def test_revocation_drops_the_pushes_that_are_still_queued(network):
    sender, receiver = network.add_host(), network.add_host(peer_quota_bytes=20_000)
    receiver.endpoint.sent_bytes = receiver.limits.window_limit_bytes
    route_messages(receiver)
    account = TrafficAccount.BLOCK_DATA
    for _ in range(30):
        sender.endpoint.send_message(receiver.peer, bytes([account]) * 500, Priority.BULK, account=account)
    network.advance_time(20)
    assert len(receiver.payloads) == 1


def test_grants_leave_after_the_event_that_starts_the_window(network, revoked_pair):
    """That event reports the finalization, which ends the window of P5."""
    _, receiver = revoked_pair
    sent_bytes = receiver.endpoint.sent_bytes
    receiver.endpoint.budget.start_window(1)
    assert receiver.endpoint.sent_bytes == sent_bytes
    network.advance_time(0.1)
    assert receiver.endpoint.sent_bytes > sent_bytes


@pytest.mark.parametrize(
    ("window_count", "full_account", "aggregator_bytes", "is_revoked"),
    [
        (0, TrafficAccount.BLOCK_DATA, 0, True),
        (1, TrafficAccount.BLOCK_DATA, 0, False),
        (1, TrafficAccount.RELAYING, 0, True),
        (1, TrafficAccount.BLOCK_DATA, 30_000, True),
    ],
)
def test_parents_lose_their_credit_before_they_push_their_next_parts(
    network, window_count, full_account, aggregator_bytes, is_revoked
):
    receiver, parents = network.add_host(), [network.add_host() for _ in range(12)]
    receiver.endpoint.budget.set_view_reserve(30_000)
    route_messages(receiver)

    def push_parts():
        for parent in parents:
            if not parent.endpoint.is_throttled(receiver.key, TrafficAccount.EXCHANGE):
                parent.endpoint.send_message(receiver.peer, bytes([TrafficAccount.EXCHANGE]) * 1500, Priority.BULK)
        network.advance_time(5)
        return len(receiver.payloads)

    assert push_parts() == len(parents)
    for _ in range(window_count):
        receiver.endpoint.budget.start_window(1)
    if aggregator_bytes:
        receiver.endpoint.budget.node_reserve, receiver.endpoint.budget.is_overdue = (
            ViewReserve(0, aggregator_bytes),
            True,
        )
    receiver.endpoint.sent_bytes += receiver.endpoint.budget.get_available_bytes(full_account)
    send_requests(network.add_host(), receiver, TrafficAccount.FINALITY, 1)
    part_count = len(receiver.payloads)
    assert push_parts() == part_count + (0 if is_revoked else len(parents))
    part_count = len(receiver.payloads)
    receiver.endpoint.budget.start_window(2)
    network.advance_time(2)
    assert push_parts() == part_count + len(parents)


def test_parents_that_have_stopped_pushing_get_no_notice_until_one_pushes_again(network):
    receiver, parents = network.add_host(), [network.add_host() for _ in range(4)]
    receiver.endpoint.budget.set_view_reserve(30_000)
    route_messages(receiver)

    def push_parts(senders):
        for parent in senders:
            parent.endpoint.send_message(receiver.peer, bytes([TrafficAccount.BLOCK_DATA]) * 1500, Priority.BULK)
        network.advance_time(5)

    def count_revocations():
        return sum(parent.endpoint.is_revoked(receiver.key, TrafficAccount.BLOCK_DATA) for parent in parents)

    push_parts(parents)
    network.advance_time(receiver.limits.window_seconds / 2)
    receiver.endpoint.sent_bytes += receiver.endpoint.budget.get_available_bytes(TrafficAccount.BLOCK_DATA)
    send_requests(network.add_host(), receiver, TrafficAccount.FINALITY, 1)
    assert count_revocations() == 0
    push_parts(parents[:1])
    assert count_revocations() == len(parents)


LACKS_PATHS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="P5: no notice reaches a peer without a path"
)


@pytest.mark.parametrize("has_paths", [True, pytest.param(False, marks=LACKS_PATHS)])
def test_nearly_full_node_that_has_leased_from_new_parents_keeps_the_cap(network, has_paths):
    """A merger that lags into a new era, or has restarted in a group without reserves, is such a node."""
    receiver, parents = network.add_host(), [network.add_host() for _ in range(12)]
    receiver.endpoint.budget.set_view_reserve(30_000)
    route_messages(receiver)
    for parent in parents:
        if has_paths:
            receiver.endpoint.send_message(parent.peer, b"lease", Priority.CONTROL)
        receiver.endpoint.expect_bytes(parent.key, 1500)
    network.advance_time(10 * has_paths)
    receiver.endpoint.sent_bytes += receiver.endpoint.budget.get_available_bytes(TrafficAccount.RELAYING)
    send_requests(network.add_host(), receiver, TrafficAccount.FINALITY, 1)
    for parent in parents:
        if not parent.endpoint.is_throttled(receiver.key, TrafficAccount.BLOCK_DATA):
            parent.endpoint.send_message(receiver.peer, bytes([TrafficAccount.BLOCK_DATA]) * 1500, Priority.BULK)
    network.advance_time(5)
    assert count_bytes(receiver) < receiver.limits.window_limit_bytes / 0.95
