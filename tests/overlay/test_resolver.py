"""Resolvers and chunk servers on serial links in virtual time."""

import functools
from collections import Counter

import msgspec
import pytest

from loom_mesh.network.budget import TrafficAccount, TrafficBudget
from loom_mesh.network.chunks import MAX_LEASE_LENGTH, Chunk, ChunkKey, ChunkLease, ChunkRequest, ChunkStatus
from loom_mesh.network.interface import Peer, Priority
from loom_mesh.overlay.chunk_server import ChunkServer
from loom_mesh.overlay.effects import CancelMessages, Outbox, SendMessage, StartTimer
from loom_mesh.overlay.resolver import MAX_TIMEOUT_EXTENSIONS, Resolver
from loom_mesh.overlay.timing import Timing
from loom_mesh.sync.downloads import Channel
from loom_mesh.testbed.simulator.scheduler import ProcessClock, Scheduler

CHUNK_BYTES, HEADER_BYTES, UPLINK, LATENCY_SECONDS = 4000, 45, 2000, 0.05


def create_chunk(key):
    return key.index.to_bytes(4) * (CHUNK_BYTES // 4)


class Node(Outbox):
    """Its own outbox and transport."""

    def __init__(self, scheduler, nodes, uplink=UPLINK, limit_bytes=10**9, chunk_count=0, rewrite=lambda item: item):
        self.clock, self.nodes, self.uplink_bytes_per_second, self.rewrite = (
            ProcessClock(scheduler),
            nodes,
            uplink,
            rewrite,
        )
        super().__init__(self.clock.time)
        self.key = len(nodes).to_bytes(32)
        nodes[self.key] = self
        self.sent_bytes = self.received_bytes = 0
        self.queue, self.is_sending, self.sent_counts, self.throttled_keys = [], False, Counter(), set()
        self.chunks = {ChunkKey(0, index): create_chunk(ChunkKey(0, index)) for index in range(chunk_count)}
        self.budget, account = TrafficBudget(limit_bytes, self), TrafficAccount.SYNC
        self.resolver = Resolver(self, self, account, Peer, Timing(10, 5, 0.3, UPLINK))
        self.server = ChunkServer(
            self, self, account, Peer, lambda _, key: self.chunks.get(key), lambda _: Priority.BULK
        )

    def count_unsent_bytes(self):
        return self.get_queued_bytes(Priority.BULK)

    def get_queued_bytes(self, priority):
        return sum(size for effect, size in self.queue if effect.priority <= priority)

    def get_inbound_progress(self, transport_key):
        return 0

    def has_partial_message(self, transport_key):
        return False

    def is_throttled(self, transport_key, account):
        return transport_key in self.throttled_keys

    def expect_bytes(self, transport_key, byte_count):
        pass

    def emit(self, effect):
        match effect:
            case StartTimer():
                self.clock.call_later(effect.delay_seconds, effect.handle_expiry)
            case CancelMessages():
                self.queue = [item for item in self.queue if item[0].tag != effect.tag]
            case SendMessage() if effect.receivers[0].transport_key not in self.throttled_keys:
                size = HEADER_BYTES + len(msgspec.msgpack.encode(effect.message))
                if effect.is_charged or self.budget.try_spend(effect.account, size):
                    self.queue.append((effect, size))
                    self.queue.sort(key=lambda item: item[0].priority)
                if not self.is_sending:
                    self.send_next_message()

    def send_next_message(self):
        self.is_sending = bool(self.queue)
        if self.queue:
            effect, size = self.queue.pop(0)
            self.sent_bytes += size
            self.sent_counts[type(effect.message)] += 1
            self.clock.call_later(size / self.uplink_bytes_per_second, self.send_next_message)
            if message := self.rewrite(effect.message):
                receiver = self.nodes[effect.receivers[0].transport_key]
                deliver = functools.partial(receiver.handle_message, self.key, message, size)
                self.clock.call_later(size / self.uplink_bytes_per_second + LATENCY_SECONDS, deliver)

    def handle_message(self, sender, message, size):
        self.received_bytes += size
        match message:
            case ChunkRequest():
                self.server.handle_request(sender, message)
            case ChunkLease(is_confirmation=True):
                self.resolver.handle_confirmation(sender, message)
            case ChunkLease():
                self.server.add_lease(sender, message, 0)
            case _:
                self.resolver.handle_message(sender, message)

    def accept_chunk(self, key, sender, data):
        if data == create_chunk(key):
            self.chunks[key] = data
            self.server.publish_chunk(key, sender)
        return key in self.chunks

    def fetch_chunks(self, indices, sources):
        for key in (ChunkKey(0, index) for index in indices):
            accept = functools.partial(self.accept_chunk, key)
            self.resolver.fetch_chunk(key, CHUNK_BYTES, [source.key for source in sources], accept)


@pytest.fixture
def scheduler():
    return Scheduler()


@pytest.fixture
def create_node(scheduler):
    return functools.partial(Node, scheduler, {})


def measure_download_seconds(scheduler, node, chunk_count, sources):
    start_time = scheduler.now
    node.fetch_chunks(range(chunk_count), sources)
    while len(node.chunks) < chunk_count:
        scheduler.advance_time(0.1)
        assert scheduler.now < start_time + 1000
    return scheduler.now - start_time


def test_download_fills_all_uplinks_and_fast_ones_carry_more(scheduler, create_node):
    sources = [create_node(uplink=uplink, chunk_count=120) for uplink in (1500, 2000, 2500, 6000)]
    seconds = measure_download_seconds(scheduler, create_node(), 120, sources)
    assert seconds < 1.2 * 120 * CHUNK_BYTES / 12_000
    assert sum(source.sent_counts[Chunk] for source in sources) == 120
    assert sources[-1].sent_counts[Chunk] > 3 * sources[0].sent_counts[Chunk]


def test_silent_holders_in_the_same_round_cost_no_time(scheduler, create_node):
    silent = [create_node(chunk_count=1, rewrite=lambda _: None) for _ in range(2)]
    seconds = measure_download_seconds(scheduler, create_node(), 1, [*silent, create_node(chunk_count=1)])
    assert seconds < CHUNK_BYTES / UPLINK + 0.5


def test_holders_that_the_transport_refuses_cost_no_time(scheduler, create_node):
    node, sources = create_node(), [create_node(chunk_count=1) for _ in range(16)]
    node.throttled_keys = {source.key for source in sources[:-1]}
    assert measure_download_seconds(scheduler, node, 1, sources) < CHUNK_BYTES / UPLINK + 0.5


def test_fetch_resumes_soon_after_the_budget_reopens(scheduler, create_node):
    node = create_node(limit_bytes=40_000)
    node.resolver.account, node.resolver.awaits_allowance, node.sent_bytes = TrafficAccount.BLOCK_DATA, True, 40_000
    node.fetch_chunks([0], [create_node(chunk_count=1)])
    scheduler.advance_time(40)
    assert not node.chunks
    node.budget.start_window()
    scheduler.advance_time(3 + CHUNK_BYTES / UPLINK)
    assert node.chunks


def test_backoff_of_queries_ends_at_its_ceiling(scheduler, create_node):
    node, source = create_node(), create_node()
    node.resolver.max_query_delay_seconds = 5
    node.fetch_chunks([0], [source])
    scheduler.advance_time(80)
    source.chunks[ChunkKey(0, 0)] = create_chunk(ChunkKey(0, 0))
    scheduler.advance_time(5 + CHUNK_BYTES / UPLINK + 0.5)
    assert node.chunks


@pytest.mark.parametrize("data", [None, b"corrupt", bytes(2 * CHUNK_BYTES)], ids=["withheld", "corrupt", "oversized"])
def test_holder_that_offers_without_delivering_is_replaced(scheduler, create_node, data):
    def rewrite(message):
        return (data and Chunk(message.key, data)) if isinstance(message, Chunk) else message

    sources = [create_node(chunk_count=20, rewrite=rewrite) for _ in range(3)] + [create_node(chunk_count=20)]
    assert measure_download_seconds(scheduler, create_node(), 20, sources) < 2 * 20 * CHUNK_BYTES / UPLINK


@pytest.mark.parametrize("limited_side", [0, 1])
def test_both_ends_stay_within_their_budgets_and_resume_in_the_next_window(scheduler, create_node, limited_side):
    limits = [40_000 if side == limited_side else 10**9 for side in range(2)]
    nodes = [create_node(limit_bytes=limits[0]), create_node(limit_bytes=limits[1], chunk_count=10)]
    limited = nodes[limited_side]
    nodes[0].fetch_chunks(range(10), nodes[1:])
    scheduler.advance_time(300)
    assert limited.sent_bytes + limited.received_bytes <= 40_000
    assert 5 <= len(nodes[0].chunks) < 10
    limited.budget.start_window()
    scheduler.advance_time(300)
    assert len(nodes[0].chunks) == nodes[1].sent_counts[Chunk] == 10


def test_queries_for_a_missing_chunk_back_off_and_its_arrival_is_announced(scheduler, create_node):
    node, source = create_node(), create_node()
    node.fetch_chunks([0], [source])
    scheduler.advance_time(200)
    assert node.sent_counts[ChunkRequest] <= 9
    assert source.sent_bytes == 0
    source.accept_chunk(ChunkKey(0), None, create_chunk(ChunkKey(0)))
    scheduler.advance_time(CHUNK_BYTES / UPLINK + 0.5)
    assert node.chunks


def test_offers_and_refusals_do_not_keep_the_queue_of_a_holder_full(scheduler, create_node):
    source, key, chunks, client_count = create_node(), ChunkKey(0), [], 60
    source.chunks[key] = b"part"
    for client in (create_node() for _ in range(client_count)):
        client.resolver.fetch_chunk(key, 4, [source.key], lambda _, data: not chunks.append(data))
    scheduler.advance_time(20)
    assert len(chunks) == client_count
    assert source.sent_counts[ChunkStatus] <= 3 * client_count


def run_stream(scheduler, node, parent, holders, indices):
    for key in (ChunkKey(0, index) for index in indices):
        node.resolver.expect_chunk(key, CHUNK_BYTES, parent.key, functools.partial(node.accept_chunk, key))
        scheduler.advance_time(1)
        for holder in holders:
            holder.accept_chunk(key, None, create_chunk(key))
        scheduler.advance_time(4)
        if key not in node.chunks:
            node.fetch_chunks([key.index], [parent, *holders])
        scheduler.advance_time(5)
        assert key in node.chunks


def test_one_lease_serves_many_chunks(scheduler, create_node):
    node, parent = create_node(), create_node()
    run_stream(scheduler, node, parent, [parent], range(2 * MAX_LEASE_LENGTH))
    assert node.sent_counts == {ChunkLease: 2}


def run_blocks(scheduler, node, parent, substitutes, block_count):
    """No chunk is due before the last block. Return whether chunk 0 is then pushed."""
    key = ChunkKey(0, 0)
    node.resolver.expect_chunk(key, CHUNK_BYTES, parent.key, functools.partial(node.accept_chunk, key))
    for _ in range(block_count):
        scheduler.advance_time(10)
        node.resolver.repeat_leases(
            lambda _, excluded: next((item.key for item in substitutes if item.key not in excluded), None)
        )
    for holder in (parent, *substitutes):
        holder.accept_chunk(key, None, create_chunk(key))
    scheduler.advance_time(10)
    return key in node.chunks


@pytest.mark.parametrize(("loss_seconds", "lease_count"), [(0, 1), (5, 2)])
def test_lease_is_repeated_until_it_is_confirmed(scheduler, create_node, loss_seconds, lease_count):
    node, parent = create_node(rewrite=lambda item: scheduler.now >= loss_seconds and item), create_node()
    assert run_blocks(scheduler, node, parent, [create_node()], 4)
    assert (node.sent_counts, node.resolver.get_parent(0)) == ({ChunkLease: lease_count}, parent.key)


def test_silent_parent_is_replaced_before_its_chunk_is_due(scheduler, create_node):
    node, parent, full_holder, holder = (create_node() for _ in range(4))
    parent.rewrite = lambda _: None
    full_holder.server.add_lease = lambda peer, lease, rank: full_holder.server.refuse_lease(peer, lease)
    assert run_blocks(scheduler, node, parent, [full_holder, holder], 4)
    assert (node.sent_counts[ChunkRequest], node.resolver.get_parent(0)) == (0, holder.key)


def test_restarted_parent_gets_the_lease_again(scheduler, create_node):
    node, parent = create_node(), create_node()
    node.clock.call_later(5, parent.server._leases.clear)
    node.clock.call_later(6, lambda: node.resolver.handle_peer_restart(parent.key))
    assert run_blocks(scheduler, node, parent, [], 1)


def test_push_without_credit_leaves_soon_after_the_grant(scheduler, create_node):
    node, parent, key = create_node(), create_node(), ChunkKey(0, 0)
    parent.server.get_push_account = lambda _: TrafficAccount.BLOCK_DATA
    parent.is_throttled = lambda *_: scheduler.now < 10
    node.resolver.expect_chunk(key, CHUNK_BYTES, parent.key, functools.partial(node.accept_chunk, key))
    scheduler.advance_time(1)
    parent.accept_chunk(key, None, create_chunk(key))
    scheduler.advance_time(9)
    assert key not in node.chunks
    scheduler.advance_time(3)
    assert key in node.chunks


def test_parent_is_replaced_after_two_consecutive_misses(scheduler, create_node):
    node, parent, backup = create_node(), create_node(), create_node()
    for index, holder in enumerate([parent, backup, parent, backup]):
        run_stream(scheduler, node, parent, [holder], [index])
    assert node.resolver.get_parent(0) == parent.key
    run_stream(scheduler, node, parent, [backup], [4])
    node.sent_counts.clear()
    run_stream(scheduler, node, parent, [parent, backup], range(5, 10))
    assert not node.sent_counts
    assert parent.sent_counts[Chunk] == 2


def test_late_parent_omits_only_the_push_that_its_child_has_cancelled(scheduler, create_node):
    node, parent, backup = create_node(), create_node(), create_node()
    run_stream(scheduler, node, parent, [parent], [0])
    run_stream(scheduler, node, parent, [backup], [1])
    parent.accept_chunk(ChunkKey(0, 1), None, create_chunk(ChunkKey(0, 1)))
    run_stream(scheduler, node, parent, [parent], [2])
    assert parent.sent_counts[Chunk] == 2


def test_holder_that_has_refused_a_lease_is_not_adopted_again(scheduler, create_node):
    node, parent, full_holder = create_node(), create_node(), create_node()
    full_holder.server.add_lease = lambda peer, lease, rank: full_holder.server.refuse_lease(peer, lease)
    run_stream(scheduler, node, parent, [full_holder], [0])
    node.sent_counts.clear()
    run_stream(scheduler, node, parent, [full_holder], range(1, 5))
    assert (node.sent_counts[ChunkLease], node.resolver.get_parent(0)) == (0, parent.key)


def test_speculative_queries_go_only_to_preferred_sources(scheduler, create_node):
    node, preferred, other = create_node(), create_node(), create_node(chunk_count=1)
    node.resolver.is_preferred_source = lambda source: source == preferred.key
    key, sources = ChunkKey(0, 0), [other.key, preferred.key]
    accept = functools.partial(node.accept_chunk, key)
    node.resolver.fetch_chunk(key, CHUNK_BYTES, sources, accept, is_speculative=True)
    scheduler.advance_time(10)
    assert key not in node.chunks
    node.resolver.is_preferred_source = lambda source: True
    node.resolver.reset_backoff(0)
    scheduler.advance_time(10)
    assert key in node.chunks


def test_fetch_continues_when_its_chunk_is_then_expected(scheduler, create_node):
    node, key = create_node(), ChunkKey(0)
    withholder = create_node(chunk_count=1, rewrite=lambda message: None if isinstance(message, Chunk) else message)
    source = create_node()
    node.fetch_chunks([0], [withholder, source])
    scheduler.advance_time(1)
    node.resolver.expect_chunk(key, CHUNK_BYTES, None, functools.partial(node.accept_chunk, key))
    source.accept_chunk(key, None, create_chunk(key))
    scheduler.advance_time(60)
    assert key in node.chunks


def test_lease_from_before_a_restart_is_ended(scheduler, create_node):
    node, parent, previous_parent = create_node(), create_node(), create_node()
    previous_parent.server.add_lease(node.key, ChunkLease(ChunkKey(0), MAX_LEASE_LENGTH), 0)
    run_stream(scheduler, node, parent, [parent, previous_parent], [0])
    for sender in (parent, previous_parent):
        node.resolver.end_stray_lease(sender.key, ChunkKey(0))
    run_stream(scheduler, node, parent, [parent, previous_parent], range(1, 5))
    assert (parent.sent_counts[Chunk], previous_parent.sent_counts[Chunk]) == (5, 1)


def test_chunk_without_a_digest_is_taken_only_from_a_source_that_was_asked(scheduler, create_node):
    source, stranger, node, senders = create_node(chunk_count=1), create_node(), create_node(), []
    channel = Channel(node.resolver, 0)
    channel.set_sources([source.key])
    channel.fetch_chunk(0, b"", CHUNK_BYTES, lambda sender, data: senders.append(sender) is None)
    node.resolver.handle_message(stranger.key, Chunk(ChunkKey(0, 0), b"forged"))
    scheduler.advance_time(10)
    assert senders == [source.key]


def test_fetch_that_starts_without_a_source_uses_a_later_one(scheduler, create_node):
    source, node, senders = create_node(chunk_count=1), create_node(), []
    channel = Channel(node.resolver, 0)
    channel.fetch_chunk(0, b"", CHUNK_BYTES, lambda sender, data: senders.append(sender) is None)
    scheduler.advance_time(10)
    channel.set_sources([source.key])
    scheduler.advance_time(20)
    assert senders == [source.key]


def test_excluded_source_is_readmitted_once_the_others_have_delivered_nothing(scheduler, create_node):
    source, idle_source, node, senders = create_node(chunk_count=1), create_node(), create_node(), []
    channel = Channel(node.resolver, 0)
    channel.set_sources([source.key, idle_source.key])
    channel.exclude_source(source.key)
    channel.fetch_chunk(0, b"", CHUNK_BYTES, lambda sender, data: senders.append(sender) is None)
    for now in (0, 100, 200):
        assert not senders
        channel.expire_exclusions(now, timeout_seconds=200)
        scheduler.advance_time(100)
    assert senders == [source.key]


def test_catch_up_from_a_sole_fast_source_gets_four_chunks_per_round_trip():
    scheduler, nodes, chunks = Scheduler(), {}, []
    client, server = (Node(scheduler, nodes, uplink=10**7, chunk_count=count) for count in (0, 40))
    client.resolver.account, server.server.min_queue_bytes = TrafficAccount.RESYNC, 8 * CHUNK_BYTES
    for key in server.chunks:
        client.resolver.fetch_chunk(key, CHUNK_BYTES, [server.key], lambda _, data: not chunks.append(data))
    scheduler.advance_time(14 * 2 * LATENCY_SECONDS)
    assert len(chunks) == 40


@pytest.mark.parametrize("outage_seconds", [300, 500, 700])
def test_download_resumes_soon_after_a_long_loss_of_replies(scheduler, create_node, outage_seconds):
    def drop_chunk(message):
        return None if isinstance(message, Chunk) and scheduler.now < outage_seconds else message

    sources = [create_node(chunk_count=1, rewrite=drop_chunk) for _ in range(3)]
    node = create_node()
    for seconds in range(10, 1000, 10):  # Catch-up resets the backoff of queries in each epoch.
        node.clock.call_later(seconds, functools.partial(node.resolver.reset_backoff, 0))
    assert outage_seconds < measure_download_seconds(scheduler, node, 1, sources) < outage_seconds + 60


@pytest.mark.parametrize(("has_partial_message", "timeout_count"), [(False, 1), (True, 1 + MAX_TIMEOUT_EXTENSIONS)])
def test_only_a_partial_message_extends_the_timeout_at_a_source_with_other_traffic(
    scheduler, create_node, has_partial_message, timeout_count
):
    source, node = create_node(chunk_count=1), create_node()
    source.rewrite = lambda message: None if isinstance(message, Chunk) and scheduler.now < 1 else message
    node.get_inbound_progress = lambda _: int(1000 * scheduler.now)
    node.has_partial_message = lambda _: has_partial_message
    timeout_seconds = 3 * CHUNK_BYTES / UPLINK + 2 * node.resolver.timing.hop_seconds
    assert measure_download_seconds(scheduler, node, 1, [source]) // timeout_seconds == timeout_count


def test_reply_to_an_earlier_request_extends_the_timeout_of_a_slow_source(scheduler, create_node):
    source, node = create_node(uplink=UPLINK / 2, chunk_count=8), create_node()
    node.get_inbound_progress = lambda _: node.received_bytes
    measure_download_seconds(scheduler, node, 8, [source])
    assert not node.resolver.has_failed(source.key) and node.sent_counts[ChunkRequest] <= 8 + 2
