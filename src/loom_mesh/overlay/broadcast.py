"""Spreads proposals and certificates over a tree of subscriptions that repairs itself, as in Plumtree.

An origin sends its message to the core of the `Ranking`. Every node subscribes to a few nodes of lower rank, its
sources. One of them, its parent, pushes each message, and the others announce it. A source that is faster than the
parent replaces it, and one that stays silent is replaced. The tree thus loses its hostile and slow relays within a few
epochs.
"""

import functools
import math
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field

from loom_mesh.chain.beacon import shuffle_nodes
from loom_mesh.chain.records import Certificate, Kind, Topic, hash_block
from loom_mesh.crypto.hashing import hash_bytes
from loom_mesh.network.budget import Quota, TrafficAccount
from loom_mesh.network.messages import (
    FINGERPRINT_BYTES,
    Announcement,
    BlockTemplate,
    BroadcastMessage,
    BroadcastRequest,
    BroadcastSubscription,
    DeliveryMode,
    Message,
    Proposal,
)
from loom_mesh.overlay.effects import Outbox
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.overlay.ranking import MIN_FAN_OUT, Ranking
from loom_mesh.overlay.timers import Timers

ANNOUNCEMENT_BYTES = 60  # At IP level.
WIDE_CORE_VIEW = 6
MAX_ORIGIN_COUNT = 4  # Each root of an aggregation can create the certificate.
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


def get_signed_content(message: Proposal | BlockTemplate) -> tuple[Topic, bytes]:
    """Return the topic and the digest that the leader's signature covers."""
    if isinstance(message, Proposal):
        return Topic(Kind.PROPOSE, message.block.epoch, message.view), hash_block(message.block)
    return Topic(Kind.PROPOSE, message.epoch, group=1), hash_bytes(message.beacon_signature + message.body_digest)


def create_announcement(message: BroadcastMessage) -> Announcement:
    """The fingerprint makes a node request the second proposal of a leader that equivocates."""
    if isinstance(message, Certificate):
        return Announcement(message.topic)
    topic, digest = get_signed_content(message)
    return Announcement(topic, digest[:FINGERPRINT_BYTES])


@dataclass
class _HeldMessage:
    message: BroadcastMessage
    receivers: set[int]
    late_subscribers: set[int] = field(default_factory=set)


class Broadcast:
    def __init__(
        self,
        outbox: Outbox,
        local: LocalState,
        ranking: Ranking,
        list_extra_receivers: Callable[[], Sequence[int]] = tuple,
    ) -> None:
        self._list_extra_receivers = list_extra_receivers
        self._outbox, self._timers = outbox, Timers(outbox)
        self._local, self._ranking = local, ranking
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

    def handle_finalization(self, local: LocalState, ranking: Ranking) -> None:
        """Replace the sources that were silent or are no longer near."""
        self._local, self._ranking = local, ranking
        epoch = local.state.epoch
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

    def renew_subscription(self, attempt: int) -> None:
        """Subscribe again to one source, which may have restarted and forgotten this node."""
        self._send_subscriptions(self.sources[attempt % min(SOURCE_COUNT, len(self.sources) or 1) :][:1])

    def estimate_quota(self, message_bytes: int) -> Quota:
        """Return the most that this node sends for one message, and that honest peers send to it."""
        node_id, announcement_bytes = self._local.node_id, (SOURCE_COUNT - 1) * ANNOUNCEMENT_BYTES
        inbound_bytes = (MAX_ORIGIN_COUNT if node_id in self._ranking.core else 1) * message_bytes + announcement_bytes
        copy_count = max(len(self._list_children()), math.ceil(self._ranking.count_children(node_id)))
        return Quota(copy_count * (message_bytes + announcement_bytes) + announcement_bytes, inbound_bytes)

    def publish_message(self, message: BroadcastMessage, sender: int | None = None) -> None:
        """Pass on a message that this node has verified or, without `sender`, created."""
        announcement, ranking = create_announcement(message), self._ranking
        if announcement in self._messages:
            return
        announcers = self._announcers.pop(announcement, [])
        self._timers.cancel(announcement)
        # After failed views, the whole core may be silent.
        core_size = len(ranking.core) * (1 if announcement.topic.index < WIDE_CORE_VIEW else 2)
        core: Sequence[int] = ranking.public_nodes[:core_size] if sender is None else ()
        core = shuffle_nodes(core, self._local.node_id)  # The origins of a certificate start with different relays.
        holders = {sender, *announcers}
        pushed = [node for node in (*core, *self._list_children()) if node not in holders]
        pushed += [node for node in dict.fromkeys(self._list_extra_receivers()) if node not in holders.union(pushed)]
        self._messages[announcement] = _HeldMessage(message, set(pushed).difference(core))
        self._send_message(pushed, message)
        self._send_message([node for node in self._subscribers if node not in holders.union(pushed)], announcement)
        if sender is not None and sender == self._parent:
            self._promote_faster_source(announcers)
        elif sender is not None and not (announcers or sender in self.sources or self._local.node_id in ranking.core):
            self._set_sources([*self.sources[:SOURCE_COUNT], sender], sender)  # All other sources have been silent.

    def record_delivery(self, sender: int, message: BroadcastMessage) -> None:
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

    def _send_message(self, node_ids: Iterable[int], message: Message) -> None:
        self._outbox.send_message(node_ids, message, TrafficAccount.CONSENSUS)

    # As a relay

    def _get_limit(self, factor: float) -> int:
        return math.ceil(factor * max(MIN_FAN_OUT, self._ranking.count_children(self._local.node_id)))

    def _list_children(self) -> list[int]:
        children = [node for node, mode in self._subscribers.items() if mode == DeliveryMode.PUSH]
        return children[: self._get_limit(PUSH_FACTOR)]

    def _sort_subscribers(self) -> None:
        """The nearest are served first, so hostile nodes cannot displace those that depend on this relay."""
        node_id = self._local.node_id or 0
        items = sorted(self._subscribers.items(), key=lambda item: self._ranking.measure_distance(item[0], node_id))
        self._subscribers = dict(items[: self._get_limit(SUBSCRIBER_FACTOR)])

    def _handle_subscription(self, sender: int, subscription: BroadcastSubscription) -> None:
        is_new = self._subscribers.pop(sender, None) is None
        if subscription.mode != DeliveryMode.NONE:
            self._subscribers[sender] = subscription.mode
            self._sort_subscribers()
        for announcement, held in self._messages.items() if is_new and sender in self._subscribers else ():
            if announcement.topic.epoch >= subscription.epoch and sender not in held.receivers | held.late_subscribers:
                held.late_subscribers.add(sender)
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
        node_id = self._local.node_id
        if node_id is None or node_id not in self._ranking.ranks:
            return []
        nearest = self._ranking.list_nearest_sources(node_id, CANDIDATE_COUNT + MAX_FAILED_SOURCE_COUNT)
        while self._failed_sources and len(set(nearest).difference(self._failed_sources)) < SOURCE_COUNT:
            self._failed_sources.popleft()
        return [node for node in nearest if node not in self._failed_sources][:CANDIDATE_COUNT]

    def _get_mode(self, node_id: int) -> DeliveryMode:
        if node_id not in self.sources:
            return DeliveryMode.NONE
        is_core = self._local.node_id in self._ranking.core  # The origins push to it.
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
