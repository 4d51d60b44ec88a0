import functools
import random
from collections import Counter
from types import SimpleNamespace

import pytest

from loom_mesh.chain.bitmaps import build_mask, decode_mask, encode_mask
from loom_mesh.chain.reachability import can_connect
from loom_mesh.chain.records import Aggregate, Certificate, Kind, Topic
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.chain.vote_tree import CONTRIBUTION_BYTES, VoteTree
from loom_mesh.network.messages import Contribution
from loom_mesh.overlay.aggregation import MAX_DIGESTS_PER_SENDER, MAX_VERIFICATION_COUNT, Aggregation
from loom_mesh.overlay.aggregation_tree import AggregationTree
from loom_mesh.overlay.effects import IgnoreSender
from loom_mesh.overlay.report_schedule import list_milestones
from loom_mesh.overlay.route_selector import RouteSelector

TOPIC = Topic(Kind.PREPARE, 1)
HEARTBEAT_TOPIC = Topic(Kind.HEARTBEAT, 1)
VALID_SIGNATURE = bytes(48)


class VoteMesh:
    """Nodes that only aggregate one topic. Every fifth node that is no relay is behind a symmetric NAT."""

    def __init__(self, create_network, create_tree_state, node_count, public_fraction=0.28, topic=TOPIC, misses=()):
        self.nodes, self.certificates, self.verification_count = range(node_count), [], 0
        self.network = create_network(node_count, self.deliver_contribution)
        self.relays = random.Random(1).sample(self.nodes, max(6, round(public_fraction * node_count)))
        self.quorum = compute_quorum(node_count)
        self.state = create_tree_state(self.nodes, self.relays, missed_heartbeats=dict(misses))
        self.vote_tree = VoteTree(self.state, self.state.registry, 2000)
        self.tree = AggregationTree(self.vote_tree, self.relays, topic)
        self.routes = [RouteSelector(self.state) for _ in self.nodes]
        self.aggregations = list(map(self._create_aggregation, self.nodes))
        self.roots = self.tree.list_candidates(self.vote_tree.root)[: self.tree.count_max_copies()]

    def start_topic(self, topic):
        for aggregation in self.aggregations:
            aggregation.close()
        self.tree, self.certificates = AggregationTree(self.vote_tree, self.relays, topic), []
        self.aggregations = list(map(self._create_aggregation, self.nodes))
        self.network.sent_messages.clear()

    def list_edges(self):
        return {(sender, node) for sender, node, item in self.network.sent_messages if isinstance(item, Contribution)}

    def list_tree_edges(self):
        return {(child, node) for node in self.nodes for child in self.vote_tree.list_children(node)}

    def _create_aggregation(self, node_id):
        local = self.network.create_local_state(
            node_id,
            state=self.state,
            plan=SimpleNamespace(nominal_epoch_seconds=42),
            verifier=SimpleNamespace(verify_vote=self._verify_vote),
            key=SimpleNamespace(scheme=SimpleNamespace(combine_signatures=max)),
            sign_vote=lambda *arguments: VALID_SIGNATURE,
        )
        arguments = self.network.outboxes[node_id], local, self.tree, self.routes[node_id]
        if self.tree.topic.kind == Kind.HEARTBEAT:
            return Aggregation(*arguments, spread_seconds=2)
        return Aggregation(*arguments, spread_seconds=4, threshold=self.quorum, on_certificate=self.certificates.append)

    def _verify_vote(self, signers, topic, digest, signature):
        self.verification_count += 1
        return signature == VALID_SIGNATURE

    def deliver_contribution(self, sender, receiver, contribution):
        if isinstance(contribution, Contribution):
            self.aggregations[receiver].handle_contribution(sender, contribution)
        else:
            self.routes[receiver].silent_nodes.discard(sender)
            self.aggregations[receiver].handle_acknowledgement(sender, contribution)

    def cast_votes(self, nodes, duration_seconds, spread_seconds=0):
        generator = random.Random(0)
        for node in nodes:
            delay = generator.random() * spread_seconds
            self.network.schedule_event(node, delay, self.aggregations[node].cast_vote, bytes(32))
        self.network.scheduler.advance_time(duration_seconds)


@pytest.fixture
def create_mesh(create_overlay_network, create_tree_state):
    return functools.partial(VoteMesh, create_overlay_network, create_tree_state)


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
    messages, edges = mesh.network.sent_messages, mesh.list_edges()
    assert all(can_connect(*(mesh.state.accounts[node].profile.reachability for node in edge)) for edge in edges)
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
        flat_bytes = node_count * CONTRIBUTION_BYTES * (mesh.vote_tree.is_flat and node in mesh.roots[:2])
        assert byte_count <= flat_bytes + mesh.vote_tree.count_topic_bytes(node, TOPIC)[1]


def test_invalid_signature_costs_one_verification_and_silences_its_sender(create_mesh):
    mesh = create_mesh(32)
    for _ in range(10):
        vote = Contribution(TOPIC, bytes(32), 0, 5, Aggregate(b"\1", b"\1" * 48))
        mesh.network.schedule_event(mesh.roots[0], 0, mesh.deliver_contribution, 5, mesh.roots[0], vote)
    mesh.network.scheduler.advance_time(1)
    assert (mesh.verification_count, mesh.network.other_effects) == (1, [IgnoreSender(5)])


def test_valid_contributions_of_one_sender_cost_few_verifications(create_mesh):
    mesh = create_mesh(128)
    cell = max(mesh.vote_tree.levels[1], key=lambda item: len(item.voters))
    root, sender, voter = mesh.roots[0], cell.aggregators[0], cell.voters[0]
    for index in range(100):
        mesh.deliver_contribution(
            voter, sender, Contribution(TOPIC, bytes([index]), 0, voter, Aggregate(b"\1", VALID_SIGNATURE))
        )
    assert mesh.verification_count == MAX_DIGESTS_PER_SENDER
    for count in range(1, 33):
        mask = build_mask(mesh.vote_tree.indices[node] - cell.span.start for node in cell.voters[:count])
        aggregate = Aggregate(encode_mask(mask), VALID_SIGNATURE)
        mesh.deliver_contribution(sender, root, Contribution(TOPIC, bytes(32), 1, cell.index, aggregate))
    assert mesh.verification_count == MAX_DIGESTS_PER_SENDER + MAX_VERIFICATION_COUNT


def test_one_early_voter_causes_no_repeated_reports_within_an_epoch(create_mesh):
    mesh = create_mesh(64)
    voter = next(node for node in mesh.nodes if node not in mesh.relays and node not in mesh.vote_tree.roles)
    mesh.cast_votes([voter], mesh.aggregations[voter]._local.timing.epoch_seconds)
    reports = [item for *_, item in mesh.network.sent_messages if isinstance(item, Contribution) and item.level]
    holder_count = sum(bool(aggregation._schedules) for aggregation in mesh.aggregations)
    assert 0 < len(reports) <= holder_count * len(mesh.roots)


def test_aggregator_receives_each_vote_of_a_failing_phase_once(create_mesh):
    mesh = create_mesh(24)
    mesh.cast_votes(mesh.nodes[: mesh.quorum - 1], 120)
    messages = mesh.network.sent_messages
    copy_counts = Counter((sender, receiver) for sender, receiver, item in messages if isinstance(item, Contribution))
    assert set(copy_counts.values()) == {1}


def test_aggregators_that_acknowledge_but_withhold_the_certificate_are_bypassed(create_mesh):
    mesh = create_mesh(32)
    for node in mesh.tree.list_candidates(mesh.vote_tree.root)[:5]:
        mesh.aggregations[node]._threshold = len(mesh.nodes) + 1
    mesh.cast_votes(mesh.nodes, 40)
    assert mesh.certificates


@pytest.mark.parametrize("topic", [TOPIC, Topic(Kind.PREPARE, 1, 1), Topic(Kind.TIMEOUT, 1, 2), HEARTBEAT_TOPIC])
def test_healthy_phase_uses_only_the_edges_of_the_tree(create_mesh, topic):
    mesh = create_mesh(400, topic=topic)
    mesh.cast_votes(mesh.nodes, 9, spread_seconds=4)
    assert mesh.aggregations[mesh.roots[0]].count_votes() >= (400 if topic == HEARTBEAT_TOPIC else mesh.quorum)
    assert mesh.list_edges() <= mesh.list_tree_edges()


def test_one_lost_vote_is_repeated_to_the_same_aggregators(create_mesh):
    mesh = create_mesh(128)
    voter = next(node for node in mesh.nodes if node not in mesh.vote_tree.roles)
    mesh.network.silent_nodes = {voter}
    mesh.cast_votes([voter], 1)
    mesh.network.silent_nodes.clear()
    mesh.network.scheduler.advance_time(8)
    assert mesh.list_edges() >= {(voter, node) for node in mesh.vote_tree.cells[voter].list_set(0)}
    assert mesh.list_edges() <= mesh.list_tree_edges()


def test_standbys_replace_stopped_aggregators_and_serve_the_next_phase_at_once(create_mesh):
    mesh = create_mesh(128)
    mesh.network.offline_nodes = {node for cell in mesh.vote_tree.levels[1] for node in cell.list_set(0)}
    mesh.cast_votes(mesh.nodes, 11)
    assert mesh.certificates
    mesh.network.scheduler.advance_time(2)
    mesh.start_topic(Topic(Kind.PREPARE, 2))
    mesh.cast_votes(mesh.nodes, 1)
    assert mesh.certificates


def test_children_of_the_root_escalate_before_the_voters(create_mesh):
    mesh = create_mesh(400)
    for node in mesh.vote_tree.root.list_set(0):
        mesh.aggregations[node]._threshold = len(mesh.nodes) + 1
    mesh.cast_votes(mesh.nodes, 9.5)
    assert mesh.certificates
    assert {sender for sender, _ in mesh.list_edges() - mesh.list_tree_edges()} <= {
        *mesh.vote_tree.root.list_senders(0)
    }


@pytest.mark.parametrize(("miss_count", "hostile_count"), [(1, 0), (2, 3)])
def test_heartbeats_bypass_the_aggregators_that_caused_their_misses(create_mesh, miss_count, hostile_count):
    cell = create_mesh(128).vote_tree.cells[50]
    hostile_nodes = set(cell.order_aggregators(1)[: cell.copy_count + hostile_count])
    victims = set(cell.voters) - hostile_nodes
    mesh = create_mesh(128, topic=HEARTBEAT_TOPIC, misses=dict.fromkeys(victims, miss_count))
    mesh.network.silent_nodes = hostile_nodes
    mesh.cast_votes(mesh.nodes, 10)
    signers = decode_mask(mesh.aggregations[mesh.roots[0]].build_root_aggregate(bytes(32)).signers)
    assert all(signers >> node & 1 for node in victims)


def test_report_with_a_signer_of_another_cell_is_refused(create_mesh):
    mesh = create_mesh(128)
    cell = mesh.vote_tree.levels[1][0]
    aggregate = Aggregate(encode_mask(2 ** len(cell.span) - 1), VALID_SIGNATURE)
    assert len(cell.span) > len(cell.voters)
    mesh.deliver_contribution(cell.aggregators[0], mesh.roots[0], Contribution(TOPIC, bytes(32), 1, 0, aggregate))
    assert mesh.aggregations[mesh.roots[0]].count_votes() == 0


def test_aggregators_of_a_cell_report_its_milestones_in_turns_and_combine_later_votes(create_mesh):
    mesh = create_mesh(128)
    cell = max(mesh.vote_tree.levels[1], key=lambda item: len(item.voters))
    milestones = list_milestones(len(cell.voters), mesh.quorum / 128, cell.count_milestones(0))
    assert milestones[0] < len(cell.voters) * mesh.quorum / 128 < milestones[-1] < len(cell.voters) - 1

    def list_reported_counts(aggregator):
        reports = [item for *nodes, item in mesh.network.sent_messages if nodes == [aggregator, mesh.roots[0]]]
        return [decode_mask(item.aggregate.signers).bit_count() for item in reports if item.level]

    for voter in cell.voters:
        mesh.cast_votes([voter], 0.06)
    first, second = cell.list_set(0)
    assert (list_reported_counts(first), list_reported_counts(second)) == (milestones[::2], milestones[1::2])
    mesh.cast_votes([], 4)
    assert list_reported_counts(first)[3:] == list_reported_counts(second)[3:] == [len(cell.voters)]


def test_certificate_waits_for_no_timer_although_the_cells_fill_unevenly(create_mesh):
    mesh = create_mesh(1000)
    mesh.cast_votes(random.Random(0).sample(mesh.nodes, 750), 0.3, spread_seconds=0.1)
    assert mesh.certificates


def test_certificate_waits_for_no_timer_although_the_newest_nodes_are_late(create_mesh):
    mesh = create_mesh(1000)
    voters = random.Random(0).sample(range(750), 670) + random.Random(0).sample(range(750, 1000), 80)
    mesh.cast_votes(voters, 0.3, spread_seconds=0.1)
    assert mesh.certificates
    assert not decode_mask(mesh.certificates[0].aggregate.signers) & ~build_mask(voters)


def test_aggregators_that_sign_nothing_are_bypassed_after_a_late_commit(create_mesh):
    mesh = create_mesh(128)
    cell, routes = mesh.vote_tree.cells[51], mesh.routes[51]
    signers = build_mask(set(mesh.nodes) - set(cell.list_set(0)))
    routes.record_certificate(Certificate(TOPIC, bytes(32), Aggregate(encode_mask(signers), VALID_SIGNATURE)))
    assert routes.select_route(mesh.tree, cell, [51]).copy_count == cell.copy_count
    routes.record_late_commit()
    assert routes.select_route(mesh.tree, cell, [51]).copy_count == cell.copy_count + 2


@pytest.mark.parametrize(("topic", "max_count"), [(TOPIC, 5), (HEARTBEAT_TOPIC, 4)])
def test_signatures_that_arrive_over_a_whole_epoch_cause_few_reports(create_mesh, topic, max_count):
    mesh = create_mesh(400, topic=topic)
    mesh.cast_votes(mesh.nodes[::2], 0, spread_seconds=1)
    mesh.cast_votes(mesh.nodes[1::8], 20, spread_seconds=20)
    reports = [item for item in mesh.network.sent_messages if isinstance(item[2], Contribution) and item[2].level]
    counts = Counter((sender, receiver) for sender, receiver, item in reports if not item.needs_acknowledgement)
    assert max(counts.values()) <= max_count


def test_late_heartbeat_climbs_through_one_aggregator_per_level(create_mesh):
    mesh = create_mesh(400, topic=HEARTBEAT_TOPIC)
    late_voter = next(node for node in mesh.nodes if node not in mesh.vote_tree.roles)
    mesh.cast_votes([node for node in mesh.nodes if node != late_voter], 6)
    mesh.network.sent_messages.clear()
    mesh.cast_votes([late_voter], 6)
    assert len({sender for sender, _ in mesh.list_edges()}) == mesh.vote_tree.root.level
    assert mesh.aggregations[mesh.roots[0]].count_votes() == len(mesh.nodes)


def test_voters_of_a_large_mesh_open_no_path_early_in_a_failing_phase(create_mesh):
    mesh = create_mesh(1000)
    cell = mesh.vote_tree.cells[501]
    mesh.network.silent_nodes = set(cell.aggregators)
    mesh.cast_votes(mesh.nodes[::2], 20)
    votes = [(*nodes, item) for *nodes, item in mesh.network.sent_messages if isinstance(item, Contribution)]
    assert {(sender, receiver) for sender, receiver, item in votes if not item.level} <= mesh.list_tree_edges()
    mesh.network.scheduler.advance_time(20)
    assert any(sender in cell.voters and receiver in mesh.relays for sender, receiver in mesh.list_edges())


def test_votes_that_trickle_into_a_failing_phase_cause_few_retries_at_the_roots(create_mesh):
    mesh = create_mesh(1000)
    mesh.cast_votes(mesh.nodes[::2], 0, spread_seconds=1)
    mesh.cast_votes(mesh.nodes[1::8], 30, spread_seconds=30)
    messages = [item for _, receiver, item in mesh.network.sent_messages if receiver == mesh.roots[0]]
    retry_count = sum(isinstance(item, Contribution) and item.needs_acknowledgement for item in messages)
    assert retry_count <= len(mesh.vote_tree.root.list_senders(0))


def test_only_the_first_report_and_the_retries_of_an_aggregator_carry_the_digest(create_mesh):
    mesh = create_mesh(128)
    cell = mesh.vote_tree.levels[1][-1]
    mesh.network.silent_nodes = set(mesh.roots)
    mesh.cast_votes(cell.voters, 30, spread_seconds=1)
    edge = [cell.aggregators[0], mesh.roots[0]]
    first, *later = (item for *nodes, item in mesh.network.sent_messages if nodes == edge and item.level)
    assert first.digest and {item.needs_acknowledgement for item in later} == {False, True}
    assert all(bool(item.digest) == item.needs_acknowledgement for item in later)


def test_report_after_a_refused_one_carries_the_digest(create_mesh, monkeypatch):
    def refuse_first_report(sender, effect):
        if sender == cell.aggregators[0] and effect.message.level:
            digests.append(effect.message.digest)
            if len(digests) == 1:
                effect.on_refused(mesh.roots[0])
        send_message(sender, effect)

    mesh = create_mesh(128)
    cell, digests, send_message = mesh.vote_tree.levels[1][-1], [], mesh.network._send_message
    monkeypatch.setattr(mesh.network, "_send_message", refuse_first_report)
    mesh.cast_votes(cell.voters, 2, spread_seconds=1)
    assert digests[:3] == [bytes(32), bytes(32), b""]


def deliver_report(mesh, cell, digest, signer_count, signature=VALID_SIGNATURE):
    mask = build_mask(mesh.vote_tree.indices[node] - cell.span.start for node in cell.voters[:signer_count])
    report = Contribution(TOPIC, digest, 1, cell.index, Aggregate(encode_mask(mask), signature))
    mesh.network.run_event(mesh.roots[0], mesh.deliver_contribution, cell.aggregators[0], mesh.roots[0], report)


def test_report_without_a_digest_extends_the_block_that_its_range_has_signed(create_mesh):
    mesh = create_mesh(128)
    first, second, third = mesh.vote_tree.levels[1][-3:]
    deliver_report(mesh, first, b"", 9)
    assert mesh.verification_count == 0
    for cell, digest, signer_count in (
        (first, b"a" * 32, 8),
        (second, b"b" * 32, 2),
        (second, b"", 4),
        (third, b"", 3),
    ):
        deliver_report(mesh, cell, digest, signer_count)
    aggregates = map(mesh.aggregations[mesh.roots[0]].build_root_aggregate, (b"a" * 32, b"b" * 32))
    assert [decode_mask(item.signers).bit_count() for item in aggregates] == [11, 4]


def test_report_whose_omitted_digest_is_another_one_is_not_acknowledged_and_silences_nobody(create_mesh):
    mesh = create_mesh(128)
    first, second = mesh.vote_tree.levels[1][-2:]
    deliver_report(mesh, first, b"a" * 32, 2)
    deliver_report(mesh, second, b"", 8, signature=b"\1" * 48)
    mesh.network.scheduler.advance_time(30)
    assert mesh.network.other_effects == []
    assert mesh.aggregations[mesh.roots[0]].list_acknowledged_children() == [first.aggregators[0]]
    deliver_report(mesh, second, b"b" * 32, 8)
    assert mesh.aggregations[mesh.roots[0]].count_votes() == 8
