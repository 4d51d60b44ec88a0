"""Spreads proposals and certificates over a tree of subscriptions that repairs itself, as in Plumtree.

Every node subscribes to a few `Sources`. One of them, its parent, pushes each message, and the others announce it. The
edges start as those of `BroadcastTrees`, and lose their hostile and slow relays within a few epochs.

Any node can be an origin: a message that no parent has sent climbs the same edges to the roots. To save that time, the
origins of certificates, the core and the next leaders keep paths to the roots.
"""

import functools
import math
import random
from collections import Counter, deque
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field

import msgspec

from loom_mesh.chain.beacon import shuffle_nodes
from loom_mesh.chain.broadcast_trees import MIN_HEAVY_CHILD_COUNT, BroadcastTrees, Stream
from loom_mesh.chain.records import Certificate, Kind, Topic, hash_block
from loom_mesh.chain.thresholds import VIEWS_PER_ROUND
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.interface import Priority
from loom_mesh.network.messages import (
    FINGERPRINT_BYTES,
    Announcement,
    BlockTemplate,
    BodyRequest,
    BroadcastMessage,
    BroadcastRequest,
    BroadcastSubscription,
    Proposal,
)
from loom_mesh.network.wire import compute_wire_bytes
from loom_mesh.overlay.bodies import BodyTransfer
from loom_mesh.overlay.effects import Outbox
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.overlay.neighbors import Neighbors
from loom_mesh.overlay.peers import DeclarePeers
from loom_mesh.overlay.progress import TIMER_SLACK_SECONDS
from loom_mesh.overlay.sources import SOURCE_COUNT as SOURCE_COUNT
from loom_mesh.overlay.sources import Sources
from loom_mesh.overlay.subscribers import COPY_FACTOR, Subscribers
from loom_mesh.overlay.timers import Timers
from loom_mesh.overlay.timing import PROPAGATION_SECONDS

DIRECT_VIEW = 2  # From this view on, an origin also sends to the core, and so relies on no climb and no root.
WIDE_CORE_VIEW = 6  # After so many failed views, the whole core may be silent.
ORIGIN_EPOCH_COUNT = 8  # For which the origin of a certificate keeps its paths to the roots.
LEADER_EPOCH_COUNT, SECOND_LEADER_EPOCH_COUNT = 3, 2  # The leaders of views 0 and 1 open their paths this early.
MAX_CLIMB_COPY_COUNT = 3  # From a node that receives this early, a climb is not worth new paths.
REQUEST_DELAY_HOPS, RELAY_REQUEST_DELAY_HOPS = 1.5, 0.5
REQUEST_TIMEOUT_HOPS = 2.5
REFUSAL_DELAY_HOPS = 6  # Until a refused copy is announced. Its receiver first tries its other sources.
MAX_OPEN_ANNOUNCEMENTS = 6  # Per source, of messages that have not arrived.


def get_signed_content(message: Proposal | BlockTemplate) -> tuple[Topic, bytes]:
    """Return the topic and the digest that the leader's signature covers."""
    if isinstance(message, Proposal):
        digest = hash_block(message.block)
        digest = hash_values("proposal", digest, message.outline) if message.outline else digest
        return Topic(Kind.PROPOSE, message.block.epoch, message.view), digest
    digest = hash_values("template", message.beacon_signature, message.body_digest, message.outline)
    return Topic(Kind.PROPOSE, message.epoch, group=1), digest


def _get_body_digest(message: Proposal | BlockTemplate) -> bytes:
    return (message.block if isinstance(message, Proposal) else message).body_digest


def create_announcement(message: BroadcastMessage) -> Announcement:
    """The fingerprint makes a node request the second proposal of a leader that equivocates."""
    if isinstance(message, Certificate):
        return Announcement(message.topic)
    topic, digest = get_signed_content(message)
    return Announcement(topic, digest[:FINGERPRINT_BYTES])


def _rank_topic(topic: Topic) -> tuple[int, bool, int, bool]:
    return topic.epoch, topic.kind == Kind.COMMIT, topic.index, topic.kind != Kind.PROPOSE


@dataclass
class _HeldMessage:
    message: BroadcastMessage
    receivers: set[int]
    late_subscribers: set[int] = field(default_factory=set)
    offered_nodes: set[int] = field(default_factory=set)  # Each may request one copy, whatever it has been sent before.
    uninformed_nodes: set[int] = field(default_factory=set)  # The budget has refused their copy or announcement.


@dataclass
class _MissingMessage:
    announcers: list[int] = field(default_factory=list)
    asked_nodes: set[int] = field(default_factory=set)  # Since their latest announcement.
    request_counts: Counter[int] = field(default_factory=Counter)  # Including refused requests.
    request_deadline: float = -math.inf  # Of the one open request.


class Broadcast:
    def __init__(
        self,
        outbox: Outbox,
        local: LocalState,
        trees: BroadcastTrees,
        list_extra_receivers: Callable[[], Sequence[int]] = tuple,
    ) -> None:
        self._list_extra_receivers = list_extra_receivers
        self._outbox, self._timers = outbox, Timers(outbox)
        self._local, self._trees, self._tree = local, trees, trees.trees[Stream.CONSENSUS]
        self._random = random.Random(local.key.transport_secret + repr(outbox.time()).encode())
        self._sources = Sources(outbox, local, trees, self._random)
        self._subscribers = Subscribers(local.node_id, trees)
        self._messages: dict[Announcement, _HeldMessage] = {}
        self._missing: dict[Announcement, _MissingMessage] = {}
        self._deliveries: deque[tuple[Announcement, int]] = deque(maxlen=MAX_OPEN_ANNOUNCEMENTS)
        self._origin_epoch = -math.inf  # Of the latest certificate that this node has created.
        self._shortcuts: Sequence[int] = ()  # Roots, or core nodes that reach them. A proposal skips its climb there.
        self._copy_seconds = 0.0  # For the latest certificate, at the planned rate.
        self.bodies = BodyTransfer(outbox, local, self.get_neighbors)

    @property
    def sources(self) -> list[int]:
        return self._sources.nodes

    def get_neighbors(self, stream: Stream = Stream.CONSENSUS) -> Neighbors:
        substitutes, subscribers = self._list_extra_receivers(), self._subscribers
        return Neighbors(
            roots=self._trees.trees[stream].roots,
            parents=self._sources.list_parents(stream),
            sources=self._sources.list_nodes(stream),
            children=list(dict.fromkeys([*subscribers.children[stream], *substitutes])),
            subscribers=subscribers.nodes[stream],
            substitutes=substitutes,
            fan_out=subscribers.get_limit(stream, 1),
        )

    def handle_finalization(self, local: LocalState, trees: BroadcastTrees) -> None:
        self._local, self._trees, self._tree, epoch = local, trees, trees.trees[Stream.CONSENSUS], local.state.epoch
        self.bodies.handle_finalization(local)
        self._messages = {item: held for item, held in self._messages.items() if item.topic.epoch >= epoch}
        self._missing = {item: missing for item, missing in self._missing.items() if item.topic.epoch > epoch}
        self._subscribers.update_trees(local.node_id, trees)
        leaders = [item.leader for item in local.state.assignments[:LEADER_EPOCH_COUNT]]
        is_deep = self._tree.get_arrival_time(local.node_id) > MAX_CLIMB_COPY_COUNT
        self._shortcuts = ()
        second_leaders = [item.get_leader(1) for item in local.state.assignments[:SECOND_LEADER_EPOCH_COUNT]]
        if is_deep and local.node_id in (*leaders, *second_leaders, *trees.core):
            self._shortcuts = self._list_connectable_roots() or shuffle_nodes(trees.core, local.node_id)[:2]
        # The template of the epoch after the open one waits for this epoch's prepare certificate.
        early_sources = [node for node in self._shortcuts if node in self._tree.roots and local.node_id in leaders[1:2]]
        self._sources.handle_finalization(local, trees, early_sources[:1])
        roots = self._list_connectable_roots() if epoch < self._origin_epoch + ORIGIN_EPOCH_COUNT else []
        self._outbox.emit(DeclarePeers("broadcast", [*self._sources.list_needed_peers(), *roots, *self._shortcuts]))
        for announcement, held in self._messages.items():  # The previous window may have had no room for a template.
            if held.uninformed_nodes and announcement.topic.epoch > epoch and self._is_reserve_short():
                self._announce_again(announcement)

    def renew_subscription(self, attempt: int) -> None:
        self._sources.renew_subscription(attempt)

    def handle_peer_restart(self, node_id: int) -> None:
        """The new process of `node_id` knows no subscription."""
        if node_id in self.sources:
            self.renew_subscription(self.sources.index(node_id))

    def record_operation(self, sender: int, is_requested: bool) -> None:
        """`sender` was the first to deliver an operation."""
        self._sources.record_delivery(Stream.OPERATIONS, sender, is_requested)

    def publish_message(self, message: BroadcastMessage, sender: int | None = None) -> None:
        """Pass on a message that this node has verified or, without `sender`, created."""
        announcement, neighbors, node_id = create_announcement(message), self.get_neighbors(), self._local.node_id
        if announcement in self._messages:
            return
        announcers = self._missing.pop(announcement, _MissingMessage()).announcers
        self._timers.cancel(announcement)
        if isinstance(message, Certificate):
            self._record_certificate(message, sender, sender in announcers)
        holders = {node_id, sender, *announcers}
        is_from_above = sender in neighbors.sources and (sender in announcers or sender in neighbors.roots)
        upward = [] if is_from_above else self._list_upward_receivers(message, sender, neighbors)
        receivers = [node for node in dict.fromkeys([*upward, *neighbors.children]) if node not in holders]
        self._messages[announcement] = _HeldMessage(message, set(receivers).difference(upward))
        self._missing = {  # The announcements of failed views would otherwise use up the limit of their senders.
            item: missing
            for item, missing in self._missing.items()
            if self._timers.is_scheduled(item) or not self._is_superseded(item)
        }
        # Only the receivers of a descending copy have other sources, and no node can replace the origin.
        account = TrafficAccount.DECISION if upward else TrafficAccount.RELAYING
        account = TrafficAccount.FINALITY if sender is None else account
        on_refused = functools.partial(self._handle_refusal, announcement)
        # A lock of view 0 ends the reserve for failed views, but only after its copies have left.
        is_first_lock = (announcement.topic.kind, announcement.topic.index) == (Kind.PREPARE, 0)
        relay_account = TrafficAccount.DECISION if is_first_lock else TrafficAccount.RELAYING
        for node in receivers:
            is_replaceable = self._is_reserve_short() and not (sender is None and node in upward)
            copy_account = relay_account if is_replaceable else account
            self._outbox.send_message([node], message, copy_account, Priority.BROADCAST, on_refused=on_refused)
        if not isinstance(message, Certificate):
            topic, digest = announcement.topic, _get_body_digest(message)
            self.bodies.add_outline(topic.epoch, topic.index, digest, message.outline, sender)
        is_descending = sender in neighbors.parents and node_id not in neighbors.roots
        # Holders among the subscribers get it too, since they replace a source that is silent.
        informed = [*neighbors.subscribers, *(node for node in self.sources if not (is_descending or node in holders))]
        self._send_announcement([node for node in informed if node not in receivers], announcement)
        is_entry = node_id in neighbors.roots or node_id in self._trees.core
        if sender is not None and not (announcers or is_entry or sender in (*self.sources, *neighbors.subscribers)):
            self._sources.adopt_source(sender)

    def _record_certificate(self, certificate: Certificate, sender: int | None, is_requested: bool) -> None:
        """A proposal reaches the subtrees on its climb early, which says nothing about their relays."""
        byte_count = compute_wire_bytes(len(msgspec.msgpack.encode(certificate)), self._local.plan.datagram_bytes)
        self._copy_seconds = byte_count / self._local.timing.uplink_bytes_per_second
        if sender is None:
            self._origin_epoch = certificate.topic.epoch
        else:
            self._sources.record_delivery(Stream.CONSENSUS, sender, is_requested)

    def _list_connectable_roots(self) -> list[int]:
        node_id = self._local.node_id
        return [node for node in self._tree.roots if node_id is not None and self._tree.can_connect(node_id, node)]

    def _list_upward_receivers(self, message: BroadcastMessage, sender: int | None, neighbors: Neighbors) -> list[int]:
        view, is_certificate = create_announcement(message).topic.index, isinstance(message, Certificate)
        if sender is not None:
            is_climbing = sender in neighbors.subscribers
            if self._local.node_id in neighbors.roots:  # An origin sends to all roots.
                return list(neighbors.parents) if is_climbing and not is_certificate else []
            shortcuts = () if is_climbing or sender in self.sources else self._shortcuts
            # A parent that had no room to push a certificate would get it back from each child.
            parents = () if self._is_offered(message) else neighbors.parents
            return [] if sender in neighbors.parents else list(shortcuts or parents)
        direct_view = VIEWS_PER_ROUND + 1 if self._is_offered(message) else DIRECT_VIEW
        is_direct = view >= direct_view or not self._sources.has_proven_source
        roots = self._list_connectable_roots() if is_certificate or is_direct else []
        core = self._trees.public_nodes[: len(self._trees.core) * (1 if view < WIDE_CORE_VIEW else 2)]
        return [
            *(() if is_certificate else (*self._shortcuts, *neighbors.parents, *neighbors.sources)),
            # Several origins start with different ones.
            *shuffle_nodes(roots, self._local.node_id),
            *shuffle_nodes(core if is_direct or (is_certificate and not roots) else [], self._local.node_id),
        ]

    def _is_offered(self, message: BroadcastMessage) -> bool:
        """Return whether `message` is a certificate of a mesh whose windows lack the room for duplicates."""
        return isinstance(message, Certificate) and self._is_reserve_short()

    def _is_reserve_short(self) -> bool:
        return self._local.plan.is_reserve_short(len(self._local.state.registry))

    def _get_reply_account(self, announcement: Announcement) -> TrafficAccount:
        """In a large mesh, the receiver has other sources. Its window goes on filling until a commit certificate."""
        is_replaceable = self._is_reserve_short() and announcement.topic.kind != Kind.COMMIT
        return TrafficAccount.RELAYING if is_replaceable else TrafficAccount.CONSENSUS

    def record_delivery(self, sender: int, message: BroadcastMessage) -> None:
        """`message` is not verified yet, and may be too early or too late for that."""
        if sender in self.sources:
            self._sources.record_activity(sender)
            self._sources.unanswered_nodes.discard(sender)
            self._deliveries.append((create_announcement(message), sender))

    def remove_source(self, node_id: int) -> None:
        """`node_id` has sent an invalid message, so what it delivered is requested from others."""
        self._sources.unanswered_nodes.add(node_id)
        self._sources.demote_parent(node_id)
        for delivery in [delivery for delivery in self._deliveries if delivery[1] == node_id]:
            self._deliveries.remove(delivery)
            if missing := self._missing.get(delivery[0]):
                missing.asked_nodes.add(node_id)
                missing.request_deadline = -math.inf
                self._schedule_request(delivery[0], 0)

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

    def offer_message(self, node_id: int, message: BroadcastMessage, on_refused: Callable[[int], None]) -> None:
        """`node_id` lacks `message`, and may request it once. The caller limits the rate of offers.

        A commit certificate is sent at once, since it ends the receiver's window.
        """
        held = self._messages.get(announcement := create_announcement(message))
        account = self._get_reply_account(announcement)
        is_offered = held and self._is_offered(message) and announcement.topic.kind != Kind.COMMIT
        if isinstance(message, Certificate) and not is_offered:
            self._outbox.send_message([node_id], message, account, on_refused=on_refused)
        elif held:
            held.offered_nodes.add(node_id)
            self._outbox.send_message([node_id], announcement, account, on_refused=on_refused)

    def handle_offer(self, sender: int, announcement: Announcement) -> None:
        """This node has asked `sender` for what it lacks, so `sender` need not be a neighbor."""
        is_neighbor = self._is_neighbor(sender)
        if announcement.topic.epoch == self._local.state.epoch + 1:  # A delivery that is not held was dropped.
            for delivery in [delivery for delivery in self._deliveries if delivery[0] == announcement]:
                self._deliveries.remove(delivery)
        if self._add_announcer(sender, announcement):
            self._schedule_request(announcement, self._estimate_push_delay(sender) if is_neighbor else 0)

    def _is_neighbor(self, node_id: int) -> bool:
        return node_id in self.sources or node_id in self._subscribers.nodes[Stream.CONSENSUS]

    def _send_announcement(self, node_ids: Iterable[int], announcement: Announcement) -> None:
        on_refused = functools.partial(self._handle_refusal, announcement)
        self._outbox.send_message(node_ids, announcement, self._get_reply_account(announcement), on_refused=on_refused)

    def _handle_refusal(self, announcement: Announcement, node_id: int) -> None:
        """`node_id` has got neither the message nor its announcement."""
        if held := self._messages.get(announcement):
            held.receivers.discard(node_id)
            held.uninformed_nodes.add(node_id)
            announce = functools.partial(self._announce_again, announcement)
            self._timers.schedule(("refused", announcement), REFUSAL_DELAY_HOPS * self._get_hop_seconds(), announce)

    def _announce_again(self, announcement: Announcement) -> None:
        if (held := self._messages.get(announcement)) and not self._is_superseded(announcement):
            nodes, held.uninformed_nodes = held.uninformed_nodes - held.receivers, set()
            self._send_announcement(sorted(filter(self._is_neighbor, nodes)), announcement)

    def _is_superseded(self, announcement: Announcement) -> bool:
        """Return whether this node holds a message of a later step of consensus. A template can be an epoch early."""
        topics = (item.topic for item in self._messages if item.topic.index or item.topic.kind != Kind.PROPOSE)
        return any(_rank_topic(topic) > _rank_topic(announcement.topic) for topic in topics)

    def _handle_subscription(self, sender: int, subscription: BroadcastSubscription) -> None:
        is_new = self._subscribers.store_subscription(sender, subscription)
        for announcement, held in self._messages.items() if is_new else ():
            if announcement.topic.epoch >= subscription.epoch and sender not in held.receivers | held.late_subscribers:
                held.late_subscribers.add(sender)
                self._send_announcement([sender], announcement)

    def _handle_request(self, sender: int, topic: Topic) -> None:
        """The latest message of `topic` is sent, unless an earlier one was offered."""
        items = [item for item in reversed(self._messages) if item.topic == topic]
        if not items:
            return
        announcement = max(items, key=lambda item: sender in self._messages[item].offered_nodes)
        held = self._messages[announcement]
        has_capacity = len(held.receivers) < self._subscribers.get_limit(Stream.CONSENSUS, COPY_FACTOR)
        is_served = sender in self.sources or (has_capacity and sender in self._subscribers.nodes[Stream.CONSENSUS])
        if sender in held.offered_nodes or (is_served and sender not in held.receivers):
            held.offered_nodes.discard(sender)
            held.receivers.update([sender] * is_served)
            on_refused = functools.partial(self._handle_refusal, announcement)
            self._outbox.send_message(
                [sender], held.message, self._get_reply_account(announcement), on_refused=on_refused
            )

    def _handle_announcement(self, sender: int, announcement: Announcement) -> None:
        if self._is_neighbor(sender) and self._add_announcer(sender, announcement):
            self._schedule_request(announcement, self._estimate_push_delay(sender))

    def _add_announcer(self, sender: int, announcement: Announcement) -> bool:
        """Return whether this node lacks the message, and may request it from `sender`."""
        self._sources.record_activity(sender)
        if held := self._messages.get(announcement):
            held.uninformed_nodes.discard(sender)
        if held or not 0 < announcement.topic.epoch - self._local.state.epoch <= 2:
            return False
        if (missing := self._missing.get(announcement)) and sender in missing.announcers:
            missing.asked_nodes.discard(sender)  # The request or its reply was lost or refused.
            return True
        if sum(sender in item.announcers for item in self._missing.values()) >= MAX_OPEN_ANNOUNCEMENTS:
            return False
        self._missing.setdefault(announcement, _MissingMessage()).announcers.append(sender)
        return True

    def _estimate_push_delay(self, announcer: int) -> float:
        """Return the seconds from an announcement until a push is overdue. A whole subtree waits with a relay."""
        node_id = self._local.node_id
        if announcer in (*self._sources.list_parents(Stream.CONSENSUS), *self._tree.list_sources(node_id)):
            return 0  # No push will follow, or only that of a slower replacement.
        lead = self._tree.get_arrival_time(node_id) - self._tree.get_arrival_time(announcer)
        is_relay = self._trees.count_children(node_id, Stream.CONSENSUS) >= MIN_HEAVY_CHILD_COUNT
        hop_count = RELAY_REQUEST_DELAY_HOPS if is_relay else REQUEST_DELAY_HOPS
        return (lead if 0 < lead < math.inf else 0) * self._copy_seconds + hop_count * self._get_hop_seconds()

    def _get_hop_seconds(self) -> float:
        """The measured hop includes earlier repairs, which must not delay the next ones."""
        timing = self._local.timing
        datagram_seconds = self._local.plan.datagram_bytes / timing.uplink_bytes_per_second
        return min(timing.hop_seconds, max(datagram_seconds, PROPAGATION_SECONDS))

    def _schedule_request(self, announcement: Announcement, seconds: float) -> None:
        self._timers.schedule(announcement, seconds, functools.partial(self._send_request, announcement))

    def _send_request(self, announcement: Announcement) -> None:
        """Ask one announcer at a time: the sources first, and the latest of them, since false ones come early."""
        missing = self._missing.get(announcement)
        if missing is None or announcement in dict(self._deliveries):
            return
        if not (holders := [node for node in missing.announcers if node not in missing.asked_nodes]):
            return
        if (remaining_seconds := missing.request_deadline - self._outbox.time()) > TIMER_SLACK_SECONDS:
            self._schedule_request(announcement, remaining_seconds)
            return
        min_count = min(missing.request_counts[node] for node in holders)
        holders = [node for node in holders if missing.request_counts[node] == min_count]
        if sources := [node for node in holders if node in self.sources]:
            self._sources.unanswered_nodes.add(holder := sources[-1])
        else:
            holder = self._random.choice(holders)
        missing.asked_nodes.add(holder)
        missing.request_counts[holder] += 1
        topic, timeout_seconds = announcement.topic, REQUEST_TIMEOUT_HOPS * self._get_hop_seconds()
        missing.request_deadline = self._outbox.time() + timeout_seconds
        self._outbox.send_message(
            [holder],
            BroadcastRequest(topic),
            TrafficAccount.CONSENSUS,
            on_refused=functools.partial(self._handle_refused_request, announcement),
            reply_bytes=self.bodies.estimate_proposal_bytes() if topic.kind == Kind.PROPOSE else 0,
        )
        self._schedule_request(announcement, timeout_seconds)

    def _handle_refused_request(self, announcement: Announcement, holder: int) -> None:
        self._sources.unanswered_nodes.discard(holder)
        if (missing := self._missing.get(announcement)) and not self._is_superseded(announcement):
            missing.asked_nodes.discard(holder)
