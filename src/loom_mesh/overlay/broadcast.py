"""Spreads proposals and certificates over a tree of subscriptions that repairs itself, as in Plumtree.

Every node subscribes to a few nodes of lower rank in the `Ranking`, its sources: the nearest ones, and one that it
draws anew from time to time. One of them, its parent, pushes each message, and the others announce it. A source that is
faster than the parent replaces it, and one that stays silent is replaced. The tree thus loses its hostile and slow
relays within a few epochs.

Any node can be an origin. A message that no source has sent climbs the same edges to the core, so leaders open no path.
The origins of certificates change seldom, so they keep paths to the core and save the climb.
"""

import functools
import math
import random
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field

from loom_mesh.chain.beacon import shuffle_nodes
from loom_mesh.chain.records import Certificate, Kind, Topic, hash_block
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.messages import (
    FINGERPRINT_BYTES,
    Announcement,
    BlockTemplate,
    BodyRequest,
    BroadcastMessage,
    BroadcastRequest,
    BroadcastSubscription,
    DeliveryMode,
    Message,
    Proposal,
)
from loom_mesh.overlay.bodies import BodyTransfer
from loom_mesh.overlay.effects import Outbox
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.overlay.neighbors import Neighbors
from loom_mesh.overlay.peers import DeclarePeers
from loom_mesh.overlay.ranking import MIN_FAN_OUT, Ranking
from loom_mesh.overlay.timers import Timers

DIRECT_VIEW = 2  # From this view on, a leader relies on no climb.
WIDE_CORE_VIEW = 6  # After so many failed views, the whole core may be silent.
ORIGIN_EPOCH_COUNT = 8  # For which the origin of a certificate keeps its paths to the core.
DRAWN_SOURCE_EPOCHS = 16
SOURCE_COUNT = 3
CANDIDATE_COUNT = 8  # The nearest relays, from which a node selects new sources.
MAX_FAILED_SOURCE_COUNT = 8
# Limits of a relay, in multiples of the fan-out.
PUSH_FACTOR = 1.5
COPY_FACTOR = 2.5
SUBSCRIBER_FACTOR = 8
PROMOTION_COUNT = 3  # Consecutive messages that a source must announce before the parent delivers them.
REQUEST_DELAY_HOPS = 1.5
REQUEST_TIMEOUT_HOPS = 4
MAX_OPEN_ANNOUNCEMENTS = 6  # Per source, of messages that have not arrived.


def get_signed_content(message: Proposal | BlockTemplate) -> tuple[Topic, bytes]:
    """Return the topic and the digest that the leader's signature covers."""
    if isinstance(message, Proposal):
        digest = hash_block(message.block)
        digest = hash_values("proposal", digest, message.outline) if message.outline else digest
        return Topic(Kind.PROPOSE, message.block.epoch, message.view), digest
    digest = hash_values("template", message.beacon_signature, message.body_digest, message.outline)
    return Topic(Kind.PROPOSE, message.epoch, group=1), digest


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
        self._drawn_source: int | None = None
        self._random = random.Random(local.key.transport_secret + repr(outbox.time()).encode())
        self._has_proven_source = False  # One has delivered in the previous epoch.
        self._origin_epoch = -math.inf  # Of the latest certificate that this node has created.
        self.sources: list[int] = []
        self.bodies = BodyTransfer(outbox, local, self.get_neighbors, self._demote_parent)

    def get_neighbors(self) -> Neighbors:
        substitutes, subscribers = self._list_extra_receivers(), list(self._subscribers)
        children = list(dict.fromkeys([*self._list_children(), *substitutes]))
        core, fan_out = self._ranking.core, self._get_limit(1)
        return Neighbors(core, self._list_parents(), self.sources, children, subscribers, substitutes, fan_out)

    def replace_parent(self, source: int) -> None:
        """`source` supplies what the parent omits."""
        if source in self.sources and source != self._parent:
            if self._parent is not None:
                self._overtaken_sources.add(self._parent)
            self._set_sources(self.sources, source)

    def _demote_parent(self, node_id: int) -> None:
        others = (node for node in self.sources if node != node_id and node not in self._overtaken_sources)
        if node_id == self._parent and (source := next(others, None)) is not None:
            self.replace_parent(source)

    def handle_finalization(self, local: LocalState, ranking: Ranking) -> None:
        """Replace the sources that were silent or are no longer near."""
        self._local, self._ranking = local, ranking
        self.bodies.handle_finalization(local)
        epoch = local.state.epoch
        self._active_sources -= self._unanswered_sources
        self._unanswered_sources.clear()
        self._failed_sources.extend(node for node in self.sources if node not in self._active_sources)
        self._messages = {item: held for item, held in self._messages.items() if item.topic.epoch >= epoch}
        self._announcers = {item: nodes for item, nodes in self._announcers.items() if item.topic.epoch > epoch}
        self._subscribers = {node: mode for node, mode in self._subscribers.items() if node in ranking.ranks}
        self._sort_subscribers()
        sources = self._select_sources()
        proven_sources = [node for node in sources if node in self._active_sources]
        if not proven_sources and self._parent in self._active_sources and self._parent in ranking.ranks:
            sources.append(self._parent)  # All new sources may be silent.
        parent = self._parent if self._parent in sources else next(iter(proven_sources + sources), None)
        self._has_proven_source = not self._active_sources.isdisjoint(sources)
        self._active_sources.clear()
        self._overtaken_sources.intersection_update(sources)
        self._set_sources(sources, parent)
        needs_core = local.node_id in ranking.core or epoch < self._origin_epoch + ORIGIN_EPOCH_COUNT
        self._outbox.emit(DeclarePeers("broadcast", [*sources, *(ranking.core if needs_core else ())]))

    def renew_subscription(self, attempt: int) -> None:
        """Subscribe again to one source, which may have restarted and forgotten this node."""
        self._send_subscriptions(self.sources[attempt % min(SOURCE_COUNT, len(self.sources) or 1) :][:1])

    def publish_message(self, message: BroadcastMessage, sender: int | None = None) -> None:
        """Pass on a message that this node has verified or, without `sender`, created."""
        announcement, ranking = create_announcement(message), self._ranking
        if announcement in self._messages:
            return
        if not isinstance(message, Certificate):
            topic, digest = (
                announcement.topic,
                (message.block if isinstance(message, Proposal) else message).body_digest,
            )
            self.bodies.add_outline(topic.epoch, topic.index, digest, message.outline, sender)
        announcers = self._announcers.pop(announcement, [])
        self._timers.cancel(announcement)
        holders = {self._local.node_id, sender, *announcers}
        upward = [node for node in self._list_upward_receivers(message, sender) if node not in holders]
        downward = [node for node in self.get_neighbors().children if node not in holders.union(upward)]
        self._messages[announcement] = _HeldMessage(message, set(downward))
        self._send_message([*upward, *downward], message)
        is_descending = sender == self._parent and self._local.node_id not in ranking.core
        informed = [*self._subscribers, *(() if is_descending else self.sources)]
        self._send_message([node for node in informed if node not in holders.union(upward, downward)], announcement)
        if sender is not None and sender == self._parent:
            self._promote_faster_source(announcers)
        elif sender is not None and not (
            announcers or sender in self.sources or sender in self._subscribers or self._local.node_id in ranking.core
        ):
            self._set_sources([*self.sources[:SOURCE_COUNT], sender], sender)  # All other sources have been silent.

    def _list_upward_receivers(self, message: BroadcastMessage, sender: int | None) -> list[int]:
        ranking, topic, is_certificate = (
            self._ranking,
            create_announcement(message).topic,
            isinstance(message, Certificate),
        )
        if sender is not None:
            is_root = self._local.node_id in ranking.core
            if sender in (ranking.core if is_root else self.sources):
                return []
            return [] if is_root and is_certificate else self._list_parents()
        receivers = [] if is_certificate else [*self._list_parents(), *self.sources]
        if is_certificate or topic.index >= DIRECT_VIEW or not self._has_proven_source:
            roots = ranking.public_nodes[: len(ranking.core) * (1 if topic.index < WIDE_CORE_VIEW else 2)]
            receivers += shuffle_nodes(roots, self._local.node_id)  # Several origins start with different ones.
        if is_certificate:
            self._origin_epoch = topic.epoch
        return list(dict.fromkeys(receivers))

    def _list_parents(self) -> list[int]:
        if self._local.node_id in self._ranking.core:
            return [node for node in self._ranking.core if node != self._local.node_id]
        return [] if self._parent is None else [self._parent]

    def record_delivery(self, sender: int, message: BroadcastMessage) -> None:
        """`message` is not verified yet, and may be too early or too late for that."""
        if sender in self.sources:
            # A message that has climbed reaches some subtrees early, which says nothing about their relays.
            is_requested = sender in self._unanswered_sources and create_announcement(message) in self._announcers
            if is_requested and isinstance(message, Certificate):
                self.replace_parent(sender)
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

    def handle_message(
        self, sender: int, message: Announcement | BroadcastRequest | BroadcastSubscription | BodyRequest
    ) -> None:
        match message:
            case BodyRequest():
                self.bodies.handle_request(sender, message)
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
        if (
            held
            and (sender in self.sources or (has_capacity and sender in self._subscribers))
            and sender not in held.receivers
        ):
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

    def _select_sources(self) -> list[int]:
        """Keep the working sources, and fill up with the nearest. The last one is drawn."""
        node_id, ranking, candidates = self._local.node_id, self._ranking, self._list_candidates()
        if node_id is None or not candidates:
            return []
        drawn = self._drawn_source
        is_due = (self._local.state.epoch + node_id) % DRAWN_SOURCE_EPOCHS == 0 or node_id in ranking.core
        if drawn is None or is_due or drawn in self._failed_sources or not ranking.can_connect(node_id, drawn):
            drawn = ranking.draw_source(node_id, self._random)
        kept = [
            node
            for node in self.sources
            if node in candidates or (node not in self._failed_sources and ranking.is_within_drift(node_id, node))
        ]
        if node_id in ranking.core:
            kept = []
        elif self._drawn_source in kept:
            kept.remove(self._drawn_source)
        nearest = list(dict.fromkeys([*kept, *candidates]))
        is_usable = drawn not in self._failed_sources and drawn not in nearest[: SOURCE_COUNT - 1]
        self._drawn_source = drawn if is_usable else None
        if self._drawn_source is None:
            return nearest[:SOURCE_COUNT]
        return [*nearest[: SOURCE_COUNT - 1], self._drawn_source]

    def _get_mode(self, node_id: int) -> DeliveryMode:
        if node_id not in self.sources:
            return DeliveryMode.NONE
        is_core = self._local.node_id in self._ranking.core  # Origins and the other roots push to it.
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
        faster = (node for node in announcers if node in self.sources and node not in self._overtaken_sources)
        source = next(faster, None)
        self._first_announcers.append(source)
        if source is not None and self._first_announcers.count(source) == PROMOTION_COUNT:
            self._set_sources(self.sources, source)

    def _handle_announcement(self, sender: int, announcement: Announcement) -> None:
        if sender in self.sources:
            self._active_sources.add(sender)
        elif sender not in self._subscribers:
            return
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
        """Ask each announcer once, the sources first. One that supplies a certificate becomes the parent."""
        announcers = () if announcement in dict(self._deliveries) else self._announcers.get(announcement, ())
        if not (holders := [node for node in announcers if node not in asked_sources]):
            return
        if sources := [node for node in holders if node in self.sources]:
            holder = min(sources, key=self._overtaken_sources.__contains__)
            self._unanswered_sources.add(holder)
        else:
            holder = self._random.choice(holders)
        self._send_message([holder], BroadcastRequest(announcement.topic))
        self._schedule_request(announcement, [*asked_sources, holder], REQUEST_TIMEOUT_HOPS)
