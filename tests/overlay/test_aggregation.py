import functools
import random
from collections import Counter
from types import SimpleNamespace

import pytest

from loom_mesh.chain.bitmaps import encode_mask
from loom_mesh.chain.records import Aggregate, Kind, Topic
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.messages import Contribution
from loom_mesh.overlay.aggregation import MAX_DIGESTS_PER_SENDER, MAX_VERIFICATION_COUNT, Aggregation
from loom_mesh.overlay.effects import IgnoreSender

TOPIC = Topic(Kind.PREPARE, 1)
VALID_SIGNATURE = bytes(48)


class VoteMesh:
    """Nodes that only aggregate one topic."""

    def __init__(self, create_network, node_count, public_fraction=0.28):
        self.nodes, self.certificates, self.verification_count = range(node_count), [], 0
        self.network = create_network(node_count, self.deliver_contribution)
        self.relays = random.Random(1).sample(self.nodes, max(6, round(public_fraction * node_count)))
        self.quorum = compute_quorum(node_count)
        self.aggregations = list(map(self._create_aggregation, self.nodes))
        self.tree = self.aggregations[0].tree
        self.roots = self.tree.list_aggregators(self.tree.root_level, 0)[: self.tree.max_copy_count]

    def _create_aggregation(self, node_id):
        local = self.network.create_local_state(
            node_id,
            verifier=SimpleNamespace(verify_vote=self._verify_vote),
            key=SimpleNamespace(scheme=SimpleNamespace(combine_signatures=max)),
            sign_vote=lambda *arguments: VALID_SIGNATURE,
        )
        arguments = self.network.outboxes[node_id], local, TOPIC, self.nodes, self.relays, TrafficAccount.CONSENSUS
        return Aggregation(*arguments, spread_seconds=4, threshold=self.quorum, on_certificate=self.certificates.append)

    def _verify_vote(self, signers, topic, digest, signature):
        self.verification_count += 1
        return signature == VALID_SIGNATURE

    def deliver_contribution(self, sender, receiver, contribution):
        if isinstance(contribution, Contribution):
            self.aggregations[receiver].handle_contribution(sender, contribution)
        else:
            self.aggregations[receiver].handle_acknowledgement(sender, contribution)

    def cast_votes(self, nodes, duration_seconds, spread_seconds=0):
        generator = random.Random(0)
        for node in nodes:
            delay = generator.random() * spread_seconds
            self.network.schedule_event(node, delay, self.aggregations[node].cast_vote, bytes(32))
        self.network.scheduler.advance_time(duration_seconds)


@pytest.fixture
def create_mesh(create_overlay_network):
    return functools.partial(VoteMesh, create_overlay_network)


def test_last_vote_completes_the_certificate_after_hundreds_of_retries(create_mesh):
    mesh = create_mesh(73)
    mesh.network.offline_nodes = set(mesh.nodes)
    mesh.cast_votes(mesh.nodes[1 : mesh.quorum], 20_000)
    mesh.network.offline_nodes.clear()
    mesh.cast_votes([0], 60)
    assert mesh.certificates


@pytest.mark.parametrize("public_fraction", [1, 0.28])
@pytest.mark.parametrize("node_count", [16, 64, 400, 1500])
def test_bare_quorum_is_collected_although_its_first_votes_were_lost_and_the_roots_are_offline(
    create_mesh, node_count, public_fraction
):
    mesh = create_mesh(node_count, public_fraction)
    voters = random.Random(0).sample([node for node in mesh.nodes if node not in mesh.roots], mesh.quorum)
    mesh.network.offline_nodes = set(mesh.nodes)
    mesh.cast_votes(voters, 5)
    mesh.network.offline_nodes -= set(voters)
    mesh.network.scheduler.advance_time(100)
    assert mesh.certificates
    messages = mesh.network.sent_messages
    edges = {(sender, receiver) for sender, receiver, item in messages if isinstance(item, Contribution)}
    assert {receiver for _, receiver in edges} <= set(mesh.relays)
    assert all({(sender, receiver), (receiver, sender)} & edges for sender, receiver, _ in messages)


@pytest.mark.parametrize("node_count", [128, 1500])
def test_first_attempt_succeeds_although_a_third_of_the_relays_are_silent(create_mesh, node_count):
    mesh = create_mesh(node_count)
    mesh.network.silent_nodes = set(random.Random(0).sample(mesh.relays, node_count // 10))
    mesh.cast_votes(mesh.nodes, 12, spread_seconds=4)
    assert mesh.certificates


@pytest.mark.parametrize("node_count", [64, 512, 1500])
def test_phase_that_fails_for_ten_epochs_takes_under_half_of_the_smallest_cap(create_mesh, node_count):
    mesh = create_mesh(node_count)
    voters = random.Random(0).sample(mesh.nodes, mesh.quorum - 1)
    mesh.network.offline_nodes = set(mesh.nodes).difference(voters)
    mesh.cast_votes(voters, 120, spread_seconds=4)
    assert not mesh.certificates and 0 < max(mesh.network.received_bytes.values()) < 40_000


@pytest.mark.parametrize("node_count", [32, 128, 1000])
def test_estimate_covers_the_votes_that_an_aggregator_receives(create_mesh, node_count):
    mesh = create_mesh(node_count)
    mesh.cast_votes(mesh.nodes, 4, spread_seconds=1)
    assert mesh.certificates
    for node, byte_count in mesh.network.received_bytes.items():
        assert byte_count <= mesh.tree.estimate_inbound_bytes(node)


def test_invalid_signature_costs_one_verification_and_silences_its_sender(create_mesh):
    mesh = create_mesh(32)
    for _ in range(10):
        vote = Contribution(TOPIC, bytes(32), 0, 5, Aggregate(b"\1", b"\1" * 48))
        mesh.network.schedule_event(mesh.roots[0], 0, mesh.deliver_contribution, 5, mesh.roots[0], vote)
    mesh.network.scheduler.advance_time(1)
    assert (mesh.verification_count, mesh.network.other_effects) == (1, [IgnoreSender(5)])


def test_valid_contributions_of_one_sender_cost_few_verifications(create_mesh):
    mesh = create_mesh(128)
    root, sender = mesh.roots[0], mesh.tree.list_aggregators(1, 0)[0]
    for index in range(100):
        mesh.deliver_contribution(
            0, sender, Contribution(TOPIC, bytes([index]), 0, 0, Aggregate(b"\1", VALID_SIGNATURE))
        )
    assert mesh.verification_count == MAX_DIGESTS_PER_SENDER
    for count in range(1, 33):
        aggregate = Aggregate(encode_mask(2**count - 1), VALID_SIGNATURE)
        mesh.deliver_contribution(sender, root, Contribution(TOPIC, bytes(32), 1, 0, aggregate))
    assert mesh.verification_count == MAX_DIGESTS_PER_SENDER + MAX_VERIFICATION_COUNT


def test_one_early_voter_causes_no_repeated_reports_within_an_epoch(create_mesh):
    mesh = create_mesh(64)
    voter = next(node for node in mesh.nodes if node not in mesh.relays)
    mesh.cast_votes([voter], mesh.aggregations[voter]._local.timing.epoch_seconds)
    reports = [item for *_, item in mesh.network.sent_messages if isinstance(item, Contribution) and item.level]
    holder_count = sum(bool(aggregation._report_counts) for aggregation in mesh.aggregations)
    assert 0 < len(reports) <= holder_count * mesh.tree.max_copy_count


def test_aggregator_receives_each_vote_of_a_failing_phase_once(create_mesh):
    mesh = create_mesh(24)
    mesh.cast_votes(mesh.nodes[: mesh.quorum - 1], 120)
    messages = mesh.network.sent_messages
    copy_counts = Counter((sender, receiver) for sender, receiver, item in messages if isinstance(item, Contribution))
    assert set(copy_counts.values()) == {1}


def test_aggregators_that_acknowledge_but_withhold_the_certificate_are_bypassed(create_mesh):
    mesh = create_mesh(32)
    for node in mesh.tree.list_aggregators(1, 0)[:5]:
        mesh.aggregations[node]._threshold = len(mesh.nodes) + 1
    mesh.cast_votes(mesh.nodes, 40)
    assert mesh.certificates
