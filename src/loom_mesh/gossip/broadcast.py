"""Floods proposals and certificates: one copy along a tree, and short announcements from two backups, as in Plumtree.

A node requests a message that is announced and does not arrive. It misses one only if all three sources are silent.
"""

import functools
from collections import Counter
from collections.abc import Iterable, Sequence

from loom_mesh.chain.records import Certificate, Kind, Topic, hash_block
from loom_mesh.gossip.context import NodeContext
from loom_mesh.gossip.flood_graph import (
    MAX_SMALL_RELAY_COUNT,
    FloodGraph,
    build_push_tree,
    count_roots,
    get_root_position,
    list_backup_targets,
    list_de_bruijn_targets,
)
from loom_mesh.gossip.timing import Timers
from loom_mesh.network.interface import Priority
from loom_mesh.network.messages import FINGERPRINT_BYTES, Announcement, FloodRequest, Proposal

PROPAGATION_SECONDS = 0.1
OVERDUE_LATENCY_SHARE = 1.5
# In crossings; see `estimate_crossing_seconds`.
REQUEST_DELAY = 0.75
REQUEST_TIMEOUT = 4.0
MAX_OPEN_ANNOUNCEMENTS = 4  # Per source, of messages that have not arrived.


def estimate_crossing_seconds(context: NodeContext) -> float:
    """Return the time for a short message to cross a busy link. Unlike `hop_seconds`, long tasks do not raise it."""
    plan = context.plan
    return min(context.timing.hop_seconds, plan.datagram_bytes / 2 / plan.uplink_bytes_per_second + PROPAGATION_SECONDS)


def create_announcement(message: Certificate | Proposal) -> Announcement:
    """The fingerprint makes a node request the second proposal of a leader that equivocates."""
    if isinstance(message, Certificate):
        return Announcement(message.topic)
    topic = Topic(Kind.PROPOSE, message.block.epoch, message.view)
    return Announcement(topic, hash_block(message.block)[:FINGERPRINT_BYTES])


class Flood:
    """The messages of one epoch among the registry or a group."""

    def __init__(self, context: NodeContext, members: Sequence[int], relays: Sequence[int]) -> None:
        self._context, self._members, self._relays = context, members, relays
        self.graph = FloodGraph(members, relays, context.node_id)
        self._timers, self._start_time = Timers(context.clock), context.clock.time()
        self._messages: dict[Topic, tuple[Certificate | Proposal, set[int]]] = {}  # With those who may request it.
        self._announcers: dict[Announcement, list[int]] = {}
        self._request_counts: Counter[Announcement] = Counter()

    def stop_requests(self) -> None:
        """The epoch is finalized. Nodes that are behind can still request its messages."""
        self._timers.close()

    def add_members(self, members: Sequence[int]) -> None:
        """New members come last, so that the other leaves keep their relays."""
        if members != self._members:
            self.graph = FloodGraph([*dict.fromkeys((*self._members, *members))], self._relays, self._context.node_id)

    def forward_message(self, message: Certificate | Proposal, is_origin: bool = False) -> None:
        """Pass on a message that this node has verified or, with `is_origin`, created."""
        context, graph, count = self._context, self.graph, len(self._relays)
        announcement = create_announcement(message)
        topic, holders = announcement.topic, self._announcers.pop(announcement, [])
        was_requested = self._request_counts.pop(announcement, 0) > 0
        self._timers.cancel(announcement)
        pushed, announced = [], []
        position = None if graph.position is None else (graph.position - get_root_position(topic, count)) % count
        is_root = position is not None and position < count_roots(count)
        if is_origin and not is_root and count:
            pushed += self._list_relays(topic, range(count_roots(count)))
        if position is not None:
            pushed += self._list_relays(topic, build_push_tree(count)[position]) + graph.pushed_leaves
            announced += self._list_relays(topic, list_backup_targets(position, count)) + graph.leaves
        if ((was_requested or is_origin) and not is_root) or self._is_degraded(topic):
            announced += graph.de_bruijn_targets
        announced = [node for node in announced if node not in pushed and node not in holders]
        self._messages[topic] = message, set(announced)
        context.send_message([node for node in pushed if node not in holders], message)
        context.send_message(announced, announcement)

    def handle_message(self, sender: int, message: Announcement | FloodRequest) -> None:
        if isinstance(message, Announcement):
            self._handle_announcement(sender, message)
        else:
            self._handle_request(sender, message)

    def _handle_announcement(self, sender: int, announcement: Announcement) -> None:
        held = self._messages.get(announcement.topic)
        if (
            (held and create_announcement(held[0]) == announcement)
            or sender in self._announcers.get(announcement, ())
            or sum(sender in nodes for nodes in self._announcers.values())
            >= MAX_OPEN_ANNOUNCEMENTS + len(self._messages)
            or not self._is_source(sender, announcement.topic)
        ):
            return
        announcers = self._announcers.setdefault(announcement, [])
        announcers.append(sender)
        if not self._timers.is_scheduled(announcement):
            self._schedule_request(announcement, REQUEST_DELAY)

    def _handle_request(self, sender: int, request: FloodRequest) -> None:
        message, receivers = self._messages.get(request.topic, (None, set()))
        if message and sender in receivers:
            receivers.remove(sender)
            self._context.send_message([sender], message)

    def _is_degraded(self, topic: Topic) -> bool:
        """Return whether so many relays may be silent, or so few votes spare, that three sources are too few."""
        context = self._context
        failed_view_count = 0 if topic.kind == Kind.ATTEST else topic.index + (topic.kind == Kind.TIMEOUT)
        return (
            # In a large mesh, the further announcements cause many duplicates, so one failed leader is not enough.
            failed_view_count > (len(self._relays) > MAX_SMALL_RELAY_COUNT)
            or context.state.degraded_epoch_count > 0
            or context.state.has_many_absent_nodes
            or context.clock.time() - self._start_time > OVERDUE_LATENCY_SHARE * context.timing.latency_seconds
        )

    def _list_relays(self, topic: Topic, positions: Iterable[int]) -> list[int]:
        count = len(self._relays)
        return [self._relays[(get_root_position(topic, count) + position) % count] for position in positions]

    def _is_source(self, sender: int, topic: Topic) -> bool:
        if self.graph.position is None or sender not in self._relays:
            return sender in self.graph.leaf_sources
        index, count = self._relays.index(sender), len(self._relays)
        backup_targets = list_backup_targets((index - get_root_position(topic, count)) % count, count)
        is_backup = self._context.node_id in self._list_relays(topic, backup_targets)
        return is_backup or self.graph.position in list_de_bruijn_targets(index, count)

    def _schedule_request(self, announcement: Announcement, crossing_count: float) -> None:
        bitmap_seconds = len(self._members) / 8 / self._context.plan.uplink_bytes_per_second
        delay = crossing_count * (estimate_crossing_seconds(self._context) + bitmap_seconds)
        if self._request_counts[announcement]:
            delay = max(delay, self._context.round_trips.get_min_timeout())
        self._timers.schedule(announcement, delay, functools.partial(self._send_request, announcement))

    def _send_request(self, announcement: Announcement) -> None:
        """Ask each announcer once, in order."""
        if sources := self._announcers[announcement][self._request_counts[announcement] :]:
            self._request_counts[announcement] += 1
            priority = Priority.FINALIZATION if announcement.topic.kind == Kind.COMMIT else Priority.CONTROL
            self._context.send_message(sources[:1], FloodRequest(announcement.topic), priority)
            self._schedule_request(announcement, REQUEST_TIMEOUT)
