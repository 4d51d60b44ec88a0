import functools
import random
from collections import Counter
from types import SimpleNamespace

import msgspec
import pytest

from loom_mesh.chain.records import Kind, Topic
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.gossip.aggregation import MAX_REQUESTS_PER_SENDER, Aggregation
from loom_mesh.gossip.aggregation_tree import AggregationTree
from loom_mesh.network.messages import Contribution, ContributionRequest
from loom_mesh.network.wire import compute_wire_bytes
from loom_mesh.testbed.simulator.scheduler import ProcessClock, Scheduler

TOPIC = Topic(Kind.PREPARE, 1)
PLAN = SimpleNamespace(
    datagram_bytes=1000, uplink_bytes_per_second=2000, nominal_epoch_seconds=40, traffic_cap_bytes=80_000
)


class VoteMesh:
    """Nodes that only aggregate one topic. `window_bytes` is the constant fill of each traffic window."""

    def __init__(self, node_count, outbound_only_count=0, window_bytes=0):
        self.scheduler, self.nodes, self.certificates = Scheduler(), range(node_count), []
        self.offline_nodes, self.received_bytes, self.vote_counts = set(), Counter(), Counter()
        self.backlog_seconds = 0
        self._clock, self._relays = ProcessClock(self.scheduler), range(node_count - outbound_only_count)
        self.tree, self.quorum = AggregationTree(node_count, self._relays, TOPIC), compute_quorum(node_count)
        contexts = (self._create_context(node, window_bytes) for node in self.nodes)
        self.aggregations = [
            Aggregation(context, TOPIC, self.nodes, self.tree, self.quorum, self.certificates.append)
            for context in contexts
        ]

    def _create_context(self, node_id, window_bytes):
        return SimpleNamespace(
            node_id=node_id,
            clock=self._clock,
            plan=PLAN,
            random=random.Random(node_id),
            timing=SimpleNamespace(hop_seconds=0.5, latency_seconds=32, epoch_seconds=16, has_long_epochs=False),
            transport=SimpleNamespace(get_window_bytes=lambda: window_bytes, uplink_bytes_per_second=2000),
            get_backlog_seconds=lambda priority: self.backlog_seconds,
            verifier=SimpleNamespace(verify_vote=lambda *arguments: True),
            key=SimpleNamespace(scheme=SimpleNamespace(combine_signatures=max)),
            sign_vote=lambda *arguments: bytes(48),
            is_reachable=self._relays.__contains__,
            send_message=functools.partial(self._send_message, node_id),
        )

    def _send_message(self, sender, receivers, message):
        for receiver in set(receivers) - {sender}:
            if receiver in self._relays and self.offline_nodes.isdisjoint((sender, receiver)):
                aggregation, is_vote = self.aggregations[receiver], isinstance(message, Contribution)
                self.received_bytes[receiver] += compute_wire_bytes(len(msgspec.msgpack.encode(message)), 1000)
                self.vote_counts[sender, receiver] += is_vote and message.level == 0
                handle_message = aggregation.handle_contribution if is_vote else aggregation.handle_request
                self._clock.call_later(0.1, functools.partial(handle_message, sender, message))

    def cast_votes(self, nodes, spread_seconds=0):
        generator = random.Random(0)
        for node in nodes:
            cast_vote = functools.partial(self.aggregations[node].cast_vote, bytes(32))
            self._clock.call_later(generator.random() * spread_seconds, cast_vote)


def test_last_vote_completes_the_certificate_after_thousands_of_retries():
    mesh = VoteMesh(73)
    mesh.offline_nodes = set(mesh.nodes)
    mesh.cast_votes(mesh.nodes[1 : mesh.quorum])
    mesh.scheduler.advance_time(86_400)
    mesh.offline_nodes.clear()
    mesh.cast_votes([0])
    mesh.scheduler.advance_time(60)
    assert mesh.certificates


@pytest.mark.parametrize("outbound_only_fraction", [0, 0.5])
@pytest.mark.parametrize("node_count", [16, 64, 400, 1500])
def test_bare_quorum_is_collected_although_its_first_votes_were_lost_and_the_roots_are_offline(
    node_count, outbound_only_fraction
):
    mesh = VoteMesh(node_count, int(outbound_only_fraction * node_count))
    roots = mesh.tree.list_aggregators(mesh.tree.root_level, 0, 0)
    voters = random.Random(0).sample([node for node in mesh.nodes if node not in roots], mesh.quorum)
    mesh.offline_nodes = set(mesh.nodes)
    mesh.cast_votes(voters)
    mesh.scheduler.advance_time(5)
    mesh.offline_nodes -= set(voters)
    mesh.scheduler.advance_time(100)
    assert mesh.certificates


@pytest.mark.parametrize("node_count", [64, 400])
def test_retries_deliver_no_vote_twice(node_count):
    mesh = VoteMesh(node_count)
    mesh.cast_votes(mesh.nodes[1 : mesh.quorum], spread_seconds=5)
    mesh.scheduler.advance_time(400)
    assert not mesh.certificates and max(mesh.vote_counts.values()) == 1


@pytest.mark.parametrize("node_count", [64, 512, 4000])
def test_node_with_a_full_window_receives_a_bounded_amount_in_a_failing_phase(node_count):
    mesh = VoteMesh(node_count, window_bytes=65_000)
    mesh.cast_votes(random.Random(0).sample(mesh.nodes, mesh.quorum - 1), spread_seconds=100)
    mesh.scheduler.advance_time(200)
    assert 0 < max(mesh.received_bytes.values()) < 0.1 * PLAN.traffic_cap_bytes


def test_only_aggregators_get_replies_and_only_a_few():
    mesh = VoteMesh(64)
    mesh.cast_votes([5])
    mesh.scheduler.advance_time(5)
    mesh.vote_counts.clear()
    for sender in [*mesh.nodes] * 10:
        mesh.aggregations[5].handle_request(sender, ContributionRequest(TOPIC, 0, 5, 0))
    assert set(mesh.vote_counts.values()) == {MAX_REQUESTS_PER_SENDER}
    assert all(mesh.tree.is_aggregator(receiver, 1, 0) for _, receiver in mesh.vote_counts)


def test_root_that_votes_alone_only_probes():
    mesh = VoteMesh(64)
    mesh.cast_votes(mesh.tree.list_aggregators(1, 0, 0)[:1])
    mesh.scheduler.advance_time(60)
    mesh.received_bytes.clear()
    mesh.scheduler.advance_time(200)
    assert 0 < mesh.received_bytes.total() < 5000


def test_root_with_a_backlogged_uplink_sends_no_requests():
    mesh = VoteMesh(64)
    mesh.backlog_seconds = 16
    mesh.cast_votes(mesh.nodes[1 : mesh.quorum])
    mesh.scheduler.advance_time(200)
    assert set(mesh.received_bytes) == set(mesh.tree.list_aggregators(1, 0, 0))


def test_replacement_root_with_a_nearly_full_window_collects_over_several_attempts():
    mesh = VoteMesh(32, window_bytes=55_000)
    mesh.offline_nodes = set(mesh.tree.list_aggregators(1, 0, 0))
    mesh.cast_votes([node for node in mesh.nodes if node not in mesh.offline_nodes])
    mesh.scheduler.advance_time(40)
    assert mesh.certificates


@pytest.mark.parametrize("node_count", [32, 128, 1000])
def test_estimate_covers_the_votes_that_an_aggregator_receives(node_count):
    mesh = VoteMesh(node_count)
    mesh.cast_votes(mesh.nodes, spread_seconds=1)
    mesh.scheduler.advance_time(9)
    assert mesh.certificates
    for node, byte_count in mesh.received_bytes.items():
        assert byte_count <= 1.02 * mesh.tree.estimate_inbound_bytes(node)  # A large index adds two bytes to a vote.
