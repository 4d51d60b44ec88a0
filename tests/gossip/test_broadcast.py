import collections
import functools
import itertools
import random
from types import SimpleNamespace

import pytest

from loom_mesh.chain.records import Aggregate, Certificate, Kind, Topic
from loom_mesh.gossip.broadcast import MAX_OPEN_ANNOUNCEMENTS, Flood
from loom_mesh.gossip.flood_graph import MAX_CHILD_COUNT, count_roots, get_root_position
from loom_mesh.network.messages import Announcement, FloodRequest
from loom_mesh.testbed.simulator.scheduler import ProcessClock, Scheduler

CERTIFICATE = Certificate(Topic(Kind.PREPARE, 1), b"", Aggregate(b"\1", bytes(48)))


class FloodMesh:
    """Nodes that only flood, on links with a constant delay."""

    def __init__(self, relay_count, leaf_count=0, silent_nodes=()):
        self.scheduler, self.reached_nodes, self.silent_nodes = Scheduler(), set(), silent_nodes
        self._clock = ProcessClock(self.scheduler)
        self.sent_counts = collections.defaultdict(collections.Counter)
        members = range(relay_count + leaf_count)
        self.floods = [Flood(self._create_context(node, members), members, range(relay_count)) for node in members]
        self.roots = [
            get_root_position(CERTIFICATE.topic, relay_count) + offset for offset in range(count_roots(relay_count))
        ]

    def _create_context(self, node_id, members):
        return SimpleNamespace(
            node_id=node_id,
            clock=self._clock,
            state=SimpleNamespace(degraded_epoch_count=0, has_many_absent_nodes=False, registry=members),
            timing=SimpleNamespace(hop_seconds=0.5, latency_seconds=32),
            round_trips=SimpleNamespace(get_min_timeout=lambda: 0),
            plan=SimpleNamespace(datagram_bytes=1000, uplink_bytes_per_second=2000),
            send_message=functools.partial(self._send_message, node_id),
        )

    def _send_message(self, sender, receivers, message, priority=None):
        for receiver in set(receivers) - {sender} if sender not in self.silent_nodes else ():
            self.sent_counts[type(message)][sender] += 1
            self._clock.call_later(0.01, functools.partial(self._deliver_message, sender, receiver, message))

    def _deliver_message(self, sender, receiver, message):
        if not isinstance(message, Certificate):
            self.floods[receiver].handle_message(sender, message)
        elif receiver not in self.reached_nodes:
            self.reached_nodes.add(receiver)
            self.floods[receiver].forward_message(message, is_origin=sender == receiver)

    def flood_certificate(self, origins):
        for origin in origins:
            self._deliver_message(origin, origin, CERTIFICATE)
        self.scheduler.advance_time(30)


@pytest.mark.parametrize(("relay_count", "leaf_count"), [(4, 0), (32, 0), (200, 70)])
def test_each_member_receives_one_copy_without_faults(relay_count, leaf_count):
    mesh = FloodMesh(relay_count, leaf_count)
    mesh.flood_certificate(mesh.roots)
    assert (
        mesh.sent_counts[Certificate].total() + len(mesh.roots) == len(mesh.reached_nodes) == relay_count + leaf_count
    )
    assert max(mesh.sent_counts[Certificate].values()) <= MAX_CHILD_COUNT + 2
    assert not mesh.sent_counts[FloodRequest]


@pytest.mark.parametrize("leaf_count", [0, 5])
@pytest.mark.parametrize("relay_count", [2, 3, 4, 5, 8, 13, 20])
def test_flood_reaches_every_member_although_any_one_relay_is_silent(relay_count, leaf_count):
    for origin, silent_node in itertools.permutations(range(relay_count), 2):
        mesh = FloodMesh(relay_count, leaf_count, {silent_node})
        mesh.flood_certificate([origin])
        assert len(mesh.reached_nodes | {silent_node}) == relay_count + leaf_count, (origin, silent_node)


def test_flood_spreads_although_its_roots_and_a_tenth_of_the_relays_are_silent():
    mesh = FloodMesh(500)
    mesh.silent_nodes = {*mesh.roots, *random.Random(0).sample(range(1, 500), 50)}
    mesh.flood_certificate([0])
    assert len(mesh.reached_nodes | mesh.silent_nodes) >= 495


def test_message_is_served_once_and_only_where_it_was_announced():
    mesh = FloodMesh(32)
    mesh.flood_certificate(mesh.roots)
    mesh.sent_counts.clear()
    for sender in [*range(32)] * 2:
        mesh.floods[0].handle_message(sender, FloodRequest(CERTIFICATE.topic))
    assert mesh.sent_counts[Certificate].total() == 2


def test_false_announcements_cause_few_requests():
    mesh = FloodMesh(32)
    for sender, index in itertools.product(range(1, 32), range(100)):
        mesh.floods[0].handle_message(sender, Announcement(CERTIFICATE.topic, bytes([index])))
    mesh.scheduler.advance_time(100)
    assert 0 < mesh.sent_counts[FloodRequest].total() <= 5 * MAX_OPEN_ANNOUNCEMENTS
