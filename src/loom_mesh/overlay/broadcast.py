"""Spreads proposals and certificates over a tree of subscriptions that repairs itself, as in Plumtree.

The era's seed ranks the public nodes, called relays, ahead of all others. An origin sends its message to the first few
relays, the core. Every node subscribes to a few relays near one rank, its sources. One of them, its parent, pushes each
message, and the others announce it. A source that is faster than the parent replaces it, and one that stays silent is
replaced. The tree thus loses its hostile and slow relays within a few epochs. Subscribers always send first, so they
can be behind NAT.
"""

import contextlib
import functools
import math
from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass
from typing import NamedTuple

from loom_mesh.chain.beacon import shuffle_nodes
from loom_mesh.chain.records import Certificate, Kind, Topic, hash_block
from loom_mesh.chain.state import Roster
from loom_mesh.network.budget import Quota, TrafficAccount
from loom_mesh.network.messages import (
    FINGERPRINT_BYTES,
    Announcement,
    BroadcastRequest,
    BroadcastSubscription,
    DeliveryMode,
    Message,
    Proposal,
)
from loom_mesh.overlay.effects import Outbox
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.overlay.timers import Timers

ANNOUNCEMENT_BYTES = 60  # At IP level.
MAX_CORE_SIZE = 8
MAX_ORIGIN_COUNT = 4  # Each root of an aggregation can create the certificate.
MIN_FAN_OUT = 4
SOURCE_COUNT = 3
CANDIDATE_COUNT = 8  # A source stays while it is among this many nearest relays, so ranks may drift with churn.
MAX_FAILED_SOURCE_COUNT = 8
# Limits of a relay, in multiples of the fan-out.
PUSH_FACTOR = 2
COPY_FACTOR = 2.5
SUBSCRIBER_FACTOR = 8
PROMOTION_COUNT = 3  # Consecutive messages that a source must announce before the parent delivers them.
REQUEST_DELAY_HOPS = 1.5
REQUEST_TIMEOUT_HOPS = 4
MAX_OPEN_ANNOUNCEMENTS = 6  # Per source, of messages that have not arrived.


class Ranking(NamedTuple):
    relays: tuple[int, ...]
    ranks: dict[int, int]
    core_size: int
    fan_out: float

    def get_source_rank(self, node_id: int) -> float:
        """Return the rank around which the sources of `node_id` lie."""
        rank = self.ranks.get(node_id)
        if rank is None:
            return node_id % len(self.relays)
        return rank if rank < self.core_size else (rank - self.core_size) / self.fan_out - 0.49


@functools.lru_cache(maxsize=4)
def rank_nodes(roster: Roster, seed: bytes) -> Ranking:
    order, public_nodes = shuffle_nodes(roster.nodes, "broadcast", seed), set(roster.public_nodes or roster.nodes)
    relays = tuple(filter(public_nodes.__contains__, order))
    ranks = {node_id: rank for rank, node_id in enumerate(dict.fromkeys(relays + order))}
    # The core outnumbers a tenth of the registry, or is very unlikely to lie within one.
    core_size = min(MAX_CORE_SIZE if 2 * len(relays) < len(order) else MAX_CORE_SIZE // 2, 2 + len(order) // 10)
    child_count = max(1, len(order) - core_size)
    return Ranking(relays, ranks, core_size, max(child_count / len(relays), min(MIN_FAN_OUT, child_count / core_size)))


def create_announcement(message: Certificate | Proposal) -> Announcement:
    """The fingerprint makes a node request the second proposal of a leader that equivocates."""
    if isinstance(message, Certificate):
        return Announcement(message.topic)
    topic = Topic(Kind.PROPOSE, message.block.epoch, message.view)
    return Announcement(topic, hash_block(message.block)[:FINGERPRINT_BYTES])


@dataclass
class _HeldMessage:
    message: Certificate | Proposal
    receivers: set[int]


class Broadcast:
    def __init__(self, outbox: Outbox, local: LocalState) -> None:
        self._outbox, self._timers = outbox, Timers(outbox)
        self._set_local_state(local)
        self._messages: dict[Announcement, _HeldMessage] = {}
        self._subscribers: dict[int, DeliveryMode] = {}  # The nearest first.
        self._announcers: dict[Announcement, list[int]] = {}  # Of the messages that have not arrived.
        self._failed_sources: deque[int] = deque(maxlen=MAX_FAILED_SOURCE_COUNT)
        self._active_sources: set[int] = set()  # Those that sent anything in this epoch.
        self._overtaken_sources: set[int] = set()  # Former parents that have delivered nothing since.
        self._first_announcers: deque[int | None] = deque(maxlen=PROMOTION_COUNT)
        self._unanswered_sources: set[int] = set()  # They have delivered nothing since a request.
        self._sent_modes: dict[int, DeliveryMode] = {}
        self._deliveries: deque[tuple[Announcement, int]] = deque(maxlen=MAX_OPEN_ANNOUNCEMENTS)
        self._parent: int | None = None
        self.sources: list[int] = []

    def handle_finalization(self, local: LocalState) -> None:
        """Replace the sources that were silent or are no longer near."""
        self._set_local_state(local)
        epoch, ranking = local.state.epoch, self._ranking
        self._active_sources -= self._unanswered_sources
        self._unanswered_sources.clear()
        self._failed_sources.extend(node for node in self.sources if node not in self._active_sources)
        self._messages = {item: held for item, held in self._messages.items() if item.topic.epoch >= epoch}
        self._announcers = {item: nodes for item, nodes in self._announcers.items() if item.topic.epoch > epoch}
        self._subscribers = {node: mode for node, mode in self._subscribers.items() if node in ranking.ranks}
        self._sort_subscribers()
        candidates = self._list_candidates()
        sources = [*dict.fromkeys([*filter(candidates.__contains__, self.sources), *candidates])][:SOURCE_COUNT]
        proven_sources = [node for node in sources if node in self._active_sources]
        if not proven_sources and self._parent in self._active_sources and self._parent in ranking.ranks:
            sources.append(self._parent)  # All new sources may be silent.
        parent = self._parent if self._parent in sources else next(iter(proven_sources + sources), None)
        self._active_sources.clear()
        self._overtaken_sources.intersection_update(sources)
        self._set_sources(sources, parent)

    def renew_subscriptions(self) -> None:
        """A source that has restarted has forgotten this node."""
        self._send_subscriptions(self.sources)

    def estimate_quota(self, message_bytes: int) -> Quota:
        """Return the most that this node sends for one message, and that honest peers send to it."""
        ranking = self._ranking
        rank = ranking.ranks.get(self._local.node_id or 0, math.inf)
        announcement_bytes = SOURCE_COUNT * ANNOUNCEMENT_BYTES
        inbound_bytes = (MAX_ORIGIN_COUNT if rank < ranking.core_size else 1) * message_bytes + announcement_bytes
        is_source = rank < min(len(ranking.relays), len(ranking.ranks) / ranking.fan_out + SOURCE_COUNT)
        copy_count = max(len(self._list_children()), math.ceil(ranking.fan_out) * is_source)
        return Quota(copy_count * (message_bytes + announcement_bytes) + announcement_bytes, inbound_bytes)

    def publish_message(self, message: Certificate | Proposal, sender: int | None = None) -> None:
        """Pass on a message that this node has verified or, without `sender`, created."""
        announcement, relays = create_announcement(message), self._ranking.relays
        if announcement in self._messages:
            return
        announcers = self._announcers.pop(announcement, [])
        self._timers.cancel(announcement)
        # After failed views, the whole core may be silent.
        core = relays[: self._ranking.core_size * (1 if announcement.topic.index < 3 else 2)] if sender is None else ()
        core = shuffle_nodes(core, self._local.node_id)  # The origins of a certificate start with different relays.
        holders = {sender, *announcers}
        pushed = [node for node in (*core, *self._list_children()) if node not in holders]
        self._messages[announcement] = _HeldMessage(message, set(pushed).difference(core))
        self._send_message(pushed, message)
        self._send_message([node for node in self._subscribers if node not in holders.union(pushed)], announcement)
        if sender is not None and sender == self._parent:
            self._promote_faster_source(announcers)

    def record_delivery(self, sender: int, message: Certificate | Proposal) -> None:
        """`message` is not verified yet, and may be too early or too late for that."""
        if sender in self.sources:
            self._active_sources.add(sender)
            self._overtaken_sources.discard(sender)
            self._unanswered_sources.discard(sender)
            self._deliveries.append((create_announcement(message), sender))

    def remove_source(self, node_id: int) -> None:
        """`node_id` has sent an invalid message, so what it delivered is requested from others."""
        self._unanswered_sources.add(node_id)
        for delivery in [delivery for delivery in self._deliveries if delivery[1] == node_id]:
            self._deliveries.remove(delivery)
            self._schedule_request(delivery[0], [node_id], 0)

    def handle_message(self, sender: int, message: Announcement | BroadcastRequest | BroadcastSubscription) -> None:
        match message:
            case Announcement():
                self._handle_announcement(sender, message)
            case BroadcastRequest():
                self._handle_request(sender, message.topic)
            case BroadcastSubscription():
                self._handle_subscription(sender, message)

    def _set_local_state(self, local: LocalState) -> None:
        self._local, self._ranking = local, rank_nodes(local.state.roster, local.state.assignments[0].era.seed)

    def _send_message(self, node_ids: Iterable[int], message: Message) -> None:
        self._outbox.send_message(node_ids, message, TrafficAccount.CONSENSUS)

    # As a relay

    def _get_limit(self, factor: float) -> int:
        return math.ceil(factor * max(MIN_FAN_OUT, self._ranking.fan_out))

    def _list_children(self) -> list[int]:
        children = [node for node, mode in self._subscribers.items() if mode == DeliveryMode.PUSH]
        return children[: self._get_limit(PUSH_FACTOR)]

    def _sort_subscribers(self) -> None:
        """The nearest are served first, so hostile nodes cannot displace those that depend on this relay."""
        ranking = self._ranking
        rank = ranking.ranks.get(self._local.node_id or 0, 0)
        items = sorted(self._subscribers.items(), key=lambda item: abs(ranking.get_source_rank(item[0]) - rank))
        self._subscribers = dict(items[: self._get_limit(SUBSCRIBER_FACTOR)])

    def _handle_subscription(self, sender: int, subscription: BroadcastSubscription) -> None:
        is_new = self._subscribers.pop(sender, None) is None
        if subscription.mode != DeliveryMode.NONE:
            self._subscribers[sender] = subscription.mode
            self._sort_subscribers()
        for announcement, held in self._messages.items() if is_new and sender in self._subscribers else ():
            if announcement.topic.epoch >= subscription.epoch and sender not in held.receivers:
                self._send_message([sender], announcement)

    def _handle_request(self, sender: int, topic: Topic) -> None:
        held = next((held for item, held in reversed(self._messages.items()) if item.topic == topic), None)
        has_capacity = held and len(held.receivers) < self._get_limit(COPY_FACTOR)
        if held and has_capacity and sender in self._subscribers and sender not in held.receivers:
            held.receivers.add(sender)
            self._send_message([sender], held.message)

    # As a subscriber

    def _list_candidates(self) -> list[int]:
        """Return the nearest relays. Failed ones are tried again, the oldest first, when too few others exist."""
        node_id, relays = self._local.node_id, self._ranking.relays
        if node_id is None or node_id not in self._ranking.ranks:
            return []
        center, radius = self._ranking.get_source_rank(node_id), CANDIDATE_COUNT + MAX_FAILED_SOURCE_COUNT
        ranks = range(max(0, round(center) - radius), min(len(relays), round(center) + radius))
        nearest = [relays[rank] for rank in sorted(ranks, key=lambda rank: abs(rank - center))]
        with contextlib.suppress(ValueError):
            nearest.remove(node_id)
        while self._failed_sources and len(set(nearest).difference(self._failed_sources)) < SOURCE_COUNT:
            self._failed_sources.popleft()
        return [node for node in nearest if node not in self._failed_sources][:CANDIDATE_COUNT]

    def _get_mode(self, node_id: int) -> DeliveryMode:
        if node_id not in self.sources:
            return DeliveryMode.NONE
        is_core = self._local.node_id in self._ranking.relays[: self._ranking.core_size]  # The origins push to it.
        return DeliveryMode.PUSH if node_id == self._parent and not is_core else DeliveryMode.ANNOUNCE

    def _set_sources(self, sources: list[int], parent: int | None) -> None:
        self.sources, self._parent = sources, parent
        nodes = dict.fromkeys([*sources, *self._sent_modes])
        self._send_subscriptions([node for node in nodes if self._sent_modes.get(node) != self._get_mode(node)])

    def _send_subscriptions(self, node_ids: Iterable[int]) -> None:
        for node_id in node_ids:
            self._send_message([node_id], BroadcastSubscription(self._get_mode(node_id), self._local.state.epoch + 1))
        self._sent_modes = {node_id: self._get_mode(node_id) for node_id in self.sources}

    def _promote_faster_source(self, announcers: list[int]) -> None:
        source = next((node for node in announcers if node not in self._overtaken_sources), None)
        self._first_announcers.append(source)
        if source in self.sources and self._first_announcers.count(source) == PROMOTION_COUNT:
            self._set_sources(self.sources, source)

    def _handle_announcement(self, sender: int, announcement: Announcement) -> None:
        if sender not in self.sources:
            return
        self._active_sources.add(sender)
        if (
            0 < announcement.topic.epoch - self._local.state.epoch <= 2
            and announcement not in self._messages
            and sender not in self._announcers.get(announcement, ())
            and sum(sender in nodes for nodes in self._announcers.values()) < MAX_OPEN_ANNOUNCEMENTS
        ):
            self._announcers.setdefault(announcement, []).append(sender)
            is_refused = self._get_mode(sender) == DeliveryMode.PUSH  # The parent has too many nearer children.
            if is_refused and sender not in self._failed_sources:
                self._failed_sources.append(sender)
            if not self._timers.is_scheduled(announcement):
                hop_count = 0 if is_refused else REQUEST_DELAY_HOPS
                self._schedule_request(announcement, self._announcers[announcement][:-1], hop_count)

    def _schedule_request(self, announcement: Announcement, asked_sources: list[int], hop_count: float) -> None:
        request = functools.partial(self._send_request, announcement, asked_sources)
        self._timers.schedule(announcement, hop_count * self._local.timing.hop_seconds, request)

    def _send_request(self, announcement: Announcement, asked_sources: list[int]) -> None:
        """Ask each announcer once. It becomes the parent."""
        announcers = () if announcement in dict(self._deliveries) else self._announcers.get(announcement, ())
        if sources := [node for node in announcers if node in self.sources and node not in asked_sources]:
            if self._parent is not None:
                self._overtaken_sources.add(self._parent)
            source = min(sources, key=self._overtaken_sources.__contains__)
            self._send_message([source], BroadcastRequest(announcement.topic))
            self._unanswered_sources.add(source)
            self._set_sources(self.sources, source)
            self._schedule_request(announcement, [*asked_sources, source], REQUEST_TIMEOUT_HOPS)
