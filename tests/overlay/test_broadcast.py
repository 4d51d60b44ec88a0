import functools
import itertools
import random
from collections import Counter
from types import SimpleNamespace

import numpy as np
import pytest

from loom_mesh.chain.beacon import shuffle_nodes
from loom_mesh.chain.broadcast_trees import MAX_CORE_SIZE, BroadcastTrees, Stream
from loom_mesh.chain.planner import MIN_LARGE_MESH_NODE_COUNT
from loom_mesh.chain.reachability import OUTBOUND_ONLY, PUBLIC, PUNCHABLE, can_connect
from loom_mesh.chain.records import Aggregate, Certificate, Kind, Profile, Topic
from loom_mesh.chain.relay_tree import ROOT_COUNT
from loom_mesh.network.messages import (
    Announcement,
    BlockTemplate,
    BroadcastRequest,
    BroadcastSubscription,
    DeliveryMode,
)
from loom_mesh.overlay.broadcast import MAX_OPEN_ANNOUNCEMENTS, Broadcast
from loom_mesh.overlay.sources import DRAWN_SOURCE_EPOCHS, SOURCE_COUNT
from loom_mesh.overlay.subscribers import COPY_FACTOR

MAX_COPY_COUNT = 7


class BroadcastMesh:
    """Nodes that only broadcast one certificate per epoch."""

    def __init__(self, create_network, relay_count, leaf_count=0, punchable_count=0):
        classes = [PUBLIC] * relay_count + [OUTBOUND_ONLY] * leaf_count + [PUNCHABLE] * punchable_count
        self.profiles = dict(enumerate(map(Profile, classes)))
        self.network = create_network(len(classes), self.deliver_message)
        self.epoch, self.reached_nodes, self.assignments = 0, set(), []
        self.draw_keys(b"first")
        self.trees = self.create_trees()
        self.broadcasts = [
            Broadcast(outbox, self._create_local_state(node), self.trees)
            for node, outbox in enumerate(self.network.outboxes)
        ]
        self.start_epoch()

    @property
    def tree(self):
        return self.trees.trees[Stream.CONSENSUS]

    def create_trees(self):
        classes = np.array([profile.reachability for profile in self.profiles.values()])
        return BroadcastTrees(
            list(self.profiles), classes, np.ones(len(classes)), [self.keys[node] for node in self.profiles]
        )

    def draw_keys(self, seed):
        self.keys = {node: key for key, node in enumerate(shuffle_nodes(list(self.profiles), "broadcast", seed))}

    def _create_local_state(self, node_id):
        key = SimpleNamespace(transport_secret=node_id.to_bytes(32))
        return self.network.create_local_state(
            node_id,
            state=SimpleNamespace(
                epoch=self.epoch,
                registry=self.profiles,
                assignments=self.assignments,
                get_assignment=lambda _: SimpleNamespace(registry=self.profiles),
            ),
            key=key,
            plan=SimpleNamespace(
                body_bytes=1200,
                datagram_bytes=1280,
                uplink_bytes_per_second=2000,
                is_reserve_short=lambda node_count: node_count >= MIN_LARGE_MESH_NODE_COUNT,
            ),
        )

    def deliver_message(self, sender, receiver, message):
        assert sender is None or can_connect(self.profiles[sender].reachability, self.profiles[receiver].reachability)
        if not isinstance(message, Certificate | BlockTemplate):
            self.broadcasts[receiver].handle_message(sender, message)
            return
        self.reached_nodes.add(receiver)
        self.broadcasts[receiver].record_delivery(sender, message)
        self.broadcasts[receiver].publish_message(message, sender)

    def start_epoch(self):
        self.trees = self.create_trees()
        for node, broadcast in enumerate(self.broadcasts):
            self.network.schedule_event(
                node, 0, broadcast.handle_finalization, self._create_local_state(node), self.trees
            )
        self.network.scheduler.advance_time(1)

    def run_epoch(self, origin, is_template=False):
        """Return how many nodes the message reached."""
        self.reached_nodes.clear()
        self.network.sent_messages.clear()
        message = Certificate(Topic(Kind.COMMIT, self.epoch + 1), b"", Aggregate(b"\1", bytes(48)))
        message = BlockTemplate(self.epoch + 1, bytes(48), b"", bytes(48)) if is_template else message
        self.network.schedule_event(origin, 0, self.deliver_message, None, origin, message)
        self.network.scheduler.advance_time(30)
        self.epoch += 1
        self.start_epoch()
        return len(self.reached_nodes | self.network.silent_nodes)

    def list_edges(self):
        return {(node, source) for node in self.profiles for source in self.broadcasts[node].sources}

    def count_messages(self, message_type):
        return Counter(sender for sender, _, item in self.network.sent_messages if isinstance(item, message_type))


@pytest.fixture
def create_mesh(create_overlay_network):
    return functools.partial(BroadcastMesh, create_overlay_network)


@pytest.mark.parametrize(("relay_count", "leaf_count"), [(4, 1), (32, 1), (100, 300)])
def test_each_member_receives_one_copy_from_an_origin_behind_nat(create_mesh, relay_count, leaf_count):
    mesh = create_mesh(relay_count, leaf_count)
    assert mesh.run_epoch(origin=relay_count) == relay_count + leaf_count  # It has no proven source yet.
    assert mesh.count_messages(Certificate)[relay_count] <= ROOT_COUNT + MAX_CORE_SIZE
    assert mesh.run_epoch(origin=relay_count) == relay_count + leaf_count
    copy_counts = mesh.count_messages(Certificate)
    assert copy_counts.total() <= relay_count + leaf_count and not mesh.count_messages(BroadcastRequest)
    assert copy_counts.pop(relay_count) <= ROOT_COUNT and max(copy_counts.values(), default=0) <= MAX_COPY_COUNT


@pytest.mark.parametrize("leaf_count", [0, 9])
@pytest.mark.parametrize("relay_count", [2, 3, 4, 8, 13])
def test_broadcast_reaches_every_member_although_any_one_relay_is_silent(create_mesh, relay_count, leaf_count):
    for origin, silent_node in itertools.permutations(range(relay_count), 2):
        mesh = create_mesh(relay_count, leaf_count)
        mesh.network.silent_nodes = {silent_node}
        assert mesh.run_epoch(origin) == relay_count + leaf_count, (origin, silent_node)


def test_tree_loses_its_silent_relays_and_survives_new_keys_for_all_nodes(create_mesh):
    mesh = create_mesh(140, 72, 288)
    mesh.network.silent_nodes = set(
        random.Random(0).sample(sorted(mesh.profiles, key=mesh.tree.get_arrival_time)[:140], 50)
    )
    reached_counts = [mesh.run_epoch(origin=499) for _ in range(6)]
    assert reached_counts[0] > 425 and reached_counts[-1] == 500
    assert mesh.count_messages(BroadcastRequest).total() < 50  # A third of the first parents are silent.
    mesh.draw_keys(b"second")
    assert min(mesh.run_epoch(origin=499) for _ in range(4)) >= 490


def test_distant_subscribers_neither_displace_near_ones_nor_raise_the_traffic_of_a_relay(create_mesh):
    mesh = create_mesh(100, 300)
    for sender, relay in itertools.product(range(300, 400), {*mesh.tree.roots, *mesh.trees.core}):
        mesh.deliver_message(sender, relay, BroadcastSubscription(DeliveryMode.PUSH, 1))
    assert mesh.run_epoch(origin=399) == 400
    assert max(mesh.count_messages(Certificate).values()) <= COPY_FACTOR * MAX_COPY_COUNT


@pytest.mark.parametrize("has_subscribers", [False, True])
def test_false_announcements_cause_few_requests(create_mesh, has_subscribers):
    mesh = create_mesh(32)
    counts = [len(item.get_neighbors().subscribers) for item in mesh.broadcasts]
    target = counts.index(max(counts) * has_subscribers)
    for sender, index in itertools.product(set(range(32)) - {target}, range(100)):
        announcement = Announcement(Topic(Kind.PROPOSE, 1), bytes([index]))
        mesh.network.schedule_event(target, 0, mesh.deliver_message, sender, target, announcement)
    mesh.network.scheduler.advance_time(100)
    assert 0 < mesh.count_messages(BroadcastRequest).total() <= (SOURCE_COUNT + counts[target]) * MAX_OPEN_ANNOUNCEMENTS


def test_public_nodes_outside_the_core_supply_only_nodes_that_cannot_punch_holes(create_mesh):
    mesh = create_mesh(100, 80, 320)
    assert mesh.run_epoch(origin=499) == 500
    copy_counts = mesh.count_messages(Certificate)
    assert sum(copy_counts[node] for node in range(100) if node not in mesh.trees.core) <= 80


@pytest.mark.parametrize("origin", [0, 100, 499])
@pytest.mark.parametrize("silent_count", [0, 25])
def test_template_of_any_leader_reaches_all_nodes_over_existing_edges(create_mesh, origin, silent_count):
    mesh = create_mesh(100, 80, 320)
    mesh.run_epoch(origin=1)
    edges, core = mesh.list_edges(), mesh.tree.roots
    edges |= {edge[::-1] for edge in edges} | set(itertools.product(core, core))
    mesh.network.silent_nodes = set(random.Random(0).sample(sorted(set(range(500)) - {origin}), silent_count))
    mesh.start_epoch = lambda: None
    assert mesh.run_epoch(origin, is_template=True) == 500
    assert {(sender, receiver) for sender, receiver, _ in mesh.network.sent_messages} <= edges
    assert mesh.count_messages(BlockTemplate).total() <= (1.2 if silent_count else 1.03) * 500


def test_edges_change_slowly_under_churn_and_every_node_draws_new_ones(create_mesh):
    mesh, generator = create_mesh(40, 32, 128), random.Random(0)
    first_edges, new_edge_counts = mesh.list_edges(), []
    for _ in range(DRAWN_SOURCE_EPOCHS):
        edges = mesh.list_edges()
        mesh.keys[generator.randrange(200)] = generator.randrange(200)
        assert mesh.run_epoch(origin=1) == 200
        new_edge_counts.append(len(mesh.list_edges() - edges))
    assert sum(new_edge_counts) / DRAWN_SOURCE_EPOCHS < 0.05 * len(first_edges) and max(new_edge_counts) < 0.15 * len(
        first_edges
    )
    assert len({node for node, _ in mesh.list_edges() - first_edges}) > 150


def create_assignment(*leaders):
    """`leaders` are those of the first views."""
    return SimpleNamespace(leader=leaders[0], get_leader=lambda view: leaders[view % len(leaders)])


@pytest.mark.parametrize("view", [0, 1])
@pytest.mark.parametrize("nodes", [range(100, 180), range(180, 500)])
def test_template_of_a_scheduled_leader_skips_the_climb_on_declared_paths(create_mesh, nodes, view):
    mesh = create_mesh(100, 80, 320)
    leader = max(nodes, key=mesh.tree.get_arrival_time)
    mesh.assignments = [create_assignment(0, leader) if view else create_assignment(leader, 0)]
    mesh.run_epoch(origin=1)
    declared = [effect.current for effect in mesh.network.other_effects[-500:]]
    assert mesh.run_epoch(leader, is_template=True) == 500
    copies = [
        (sender, receiver) for sender, receiver, item in mesh.network.sent_messages if type(item) is BlockTemplate
    ]
    first_senders = [next(sender for sender, receiver in copies if receiver == root) for root in mesh.tree.roots]
    assert all(sender == leader or (leader, sender) in copies for sender in first_senders)
    assert all(receiver in declared[sender] or sender in declared[receiver] for sender, receiver in copies)
    assert len(copies) <= 1.05 * 500


def test_next_leader_receives_the_certificate_from_a_root(create_mesh):
    mesh = create_mesh(100, 80, 320)
    leader = max(range(180, 500), key=mesh.tree.get_arrival_time)
    mesh.assignments = [create_assignment(0), create_assignment(leader)]
    for _ in range(2):
        mesh.run_epoch(origin=1)
    copies = [(sender, receiver) for sender, receiver, item in mesh.network.sent_messages if type(item) is Certificate]
    assert next(sender for sender, receiver in copies if receiver == leader) in mesh.tree.roots and len(copies) <= 502


def test_planned_parent_that_only_announces_is_tried_ever_more_rarely(create_mesh):
    mesh = create_mesh(32)
    leaf = max(range(32), key=mesh.tree.get_arrival_time)
    (parent,), broadcast, is_parent = mesh.tree.list_sources(leaf), mesh.broadcasts[leaf], []
    mesh.network.silent_nodes = {parent}
    for epoch in range(1, 41):
        is_parent.append(broadcast.get_neighbors().parents == [parent])
        announcement = Announcement(Topic(Kind.COMMIT, epoch))
        mesh.network.schedule_event(leaf, 0.4, mesh.deliver_message, parent, leaf, announcement)
        assert mesh.run_epoch(origin=min(set(range(32)) - {leaf, parent})) == 32
    assert 1 < sum(is_parent) <= 5


def test_burst_of_repaired_operations_keeps_a_parent_that_delivers_most_and_replaces_one_that_stops(create_mesh):
    mesh = create_mesh(32)
    tree = mesh.trees.trees[Stream.OPERATIONS]
    broadcast = mesh.broadcasts[max(range(32), key=tree.get_arrival_time)]
    parent, backup = broadcast.get_neighbors(Stream.OPERATIONS).sources[:2]
    for sender in ([parent] * 16 + [backup] * 5) * 4:
        broadcast.record_operation(sender, is_requested=sender == backup)
    assert broadcast.get_neighbors(Stream.OPERATIONS).parents == [parent]
    for _ in range(15):
        broadcast.record_operation(backup, is_requested=True)
    assert broadcast.get_neighbors(Stream.OPERATIONS).parents == [backup]


@pytest.mark.parametrize("refused_types", [(Certificate,), (Certificate, Announcement), (BroadcastRequest,)])
def test_node_gets_a_message_after_the_budgets_have_refused_it_for_a_while(create_mesh, refused_types):
    mesh = create_mesh(32)
    leaf, end_time = max(range(32), key=mesh.tree.get_arrival_time), mesh.network.scheduler.now + 5
    if BroadcastRequest in refused_types:
        mesh.network.silent_nodes = set(mesh.broadcasts[leaf].get_neighbors().parents)

    def is_refused(sender, receiver, message):
        return (
            leaf in (sender, receiver) and isinstance(message, refused_types) and mesh.network.scheduler.now < end_time
        )

    mesh.network.is_refused = is_refused
    assert mesh.run_epoch(origin=min(set(range(32)) - {leaf} - mesh.network.silent_nodes)) == 32
    assert sum(type(item) is Certificate for _, receiver, item in mesh.network.sent_messages if receiver == leaf) == 1


def test_announcements_of_failed_views_do_not_use_up_the_limit_of_their_sender(create_mesh):
    mesh = create_mesh(32)
    leaf = max(range(32), key=mesh.tree.get_arrival_time)
    source = mesh.broadcasts[leaf].sources[0]
    for view in range(0, 6 * MAX_OPEN_ANNOUNCEMENTS, 3):
        mesh.network.sent_messages.clear()
        mesh.network.schedule_event(
            leaf, 0, mesh.deliver_message, source, leaf, Announcement(Topic(Kind.PREPARE, 1, view))
        )
        timeout = Certificate(Topic(Kind.TIMEOUT, 1, view + 2), b"", Aggregate(b"\1", bytes(48)))
        mesh.network.schedule_event(leaf, 10, mesh.deliver_message, source, leaf, timeout)
        mesh.network.scheduler.advance_time(20)
        assert (leaf, source, BroadcastRequest(Topic(Kind.PREPARE, 1, view))) in mesh.network.sent_messages


def test_lock_that_a_stranger_has_supplied_does_not_climb_to_a_parent_of_a_large_mesh(create_mesh):
    """A relay that had no room for its copies would otherwise get one back from each child."""
    mesh = create_mesh(200)
    mesh.run_epoch(origin=0)
    mesh.network.sent_messages.clear()
    node = max(range(200), key=mesh.tree.get_arrival_time)
    stranger = next(other for other in range(200) if other not in (node, *mesh.broadcasts[node].sources))
    lock = Certificate(Topic(Kind.PREPARE, mesh.epoch + 1, 3), b"", Aggregate(b"\1", bytes(48)))
    mesh.network.silent_nodes = {stranger, *mesh.broadcasts[node].sources}
    mesh.network.schedule_event(node, 0, mesh.broadcasts[node].publish_message, lock, stranger)
    mesh.network.scheduler.advance_time(5)
    assert mesh.count_messages(Announcement)[node] and not mesh.count_messages(Certificate)[node]
