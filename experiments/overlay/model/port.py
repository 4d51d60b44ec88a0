"""One node's edges and uplink. Each datagram is charged to the `WindowCounter` when it leaves its queue."""

from collections import deque
from typing import TYPE_CHECKING, Final

from experiments.overlay.byte_table import NO_ALLOWANCE, EdgeAllowance, MessageClass, RoleBytes
from experiments.overlay.credit import REPAIR, ROUTINE, VIEW, CreditHeader, EdgeCredit, WindowCounter
from experiments.overlay.facts import HEADER_BYTES
from experiments.overlay.model.clock import Event
from experiments.overlay.model.host import Host
from experiments.overlay.model.messages import Grant, Message, Probe

if TYPE_CHECKING:
    from experiments.overlay.model.node import Node

LINK_BYTES: Final = 14  # They take link time, but P5 counts bytes at IP level.
MESH: Final = 0  # The channels. One pair of nodes can have an edge on each.
PUSH: Final = 1
VOTES: Final = 2
INPUTS: Final = 3
CHANNEL_CLASSES: Final = [
    int(item) for item in (MessageClass.STATUS, MessageClass.CONSENSUS, MessageClass.VOTES, MessageClass.INPUTS)
]
CONTROL: Final = 0  # The priorities.
OFFER: Final = 1
BULK: Final = 2
BULK_OFFER: Final = 3
IDLE: Final = 4
STATUS_CLASS: Final = int(MessageClass.STATUS)
UNSOLICITED_CLASS: Final = int(MessageClass.UNSOLICITED)
FIRST_PROBE_SECONDS: Final = 3.0
RELEASE_SECONDS: Final = 45.0  # After this long without sending, a node gives up its credit on an edge.
EXPIRY_SECONDS: Final = 55.0
NOT_PROBING: Final = 9
MAX_UNANSWERED_PROBE_COUNT: Final = 2  # Without a new grant. Later ones leave once per period of a pause.
CREDITED: Final = 0  # What covers a datagram at its receiver.
REQUESTED: Final = 1
UNSOLICITED: Final = 2


class Edge:
    def __init__(self, peer: Host, channel: int, session: int, now: float) -> None:
        self.peer, self.channel = peer, channel
        self.credit = EdgeCredit(CHANNEL_CLASSES[channel], session)
        self.blocked: list[Datagram] = []
        self.probe_urgency, self.probe_count = NOT_PROBING, 0
        self.probe_times: dict[int, list[float]] = {}  # By urgency, since the latest grant.
        self.heard_time, self.sent_time = -1000.0, now
        self.creation_time = now
        self.last_epoch = 0  # The window after which its standing credit ends.


class Datagram(Event):
    """A message with all its fragments."""

    def __init__(
        self, peer: Host | None, message: Message | None, byte_count: int, message_class: int, priority: int
    ) -> None:
        self.peer, self.message, self.byte_count = peer, message, byte_count
        self.message_class, self.priority = message_class, priority
        self.edge: Edge | None = None
        self.cover, self.urgency = UNSOLICITED, ROUTINE
        self.epoch = 0  # If positive, it is dropped unless it leaves before the end of that window.
        self.is_prepaid = False
        self.unsent_bytes = 0
        self.sender: Host | None = None
        self.header: CreditHeader | None = None

    def prepare(self) -> bool:
        """Called when it is next in the queue. Return whether it is still needed."""
        return True

    def record_departure(self) -> None:
        pass

    def record_drop(self) -> None:
        pass

    def run(self) -> None:
        if self.peer is not None and self.peer.node is not None:
            self.peer.node.port.receive_datagram(self)


class GrantDatagram(Datagram):
    def prepare(self) -> bool:
        return self.edge is not None and self.edge.credit.has_unsent_grant


class Port(Event):
    def __init__(self, node: "Node") -> None:
        self.node, self.host, self.clock = node, node.host, node.world.clock
        self.counter = WindowCounter(node.world.facts.cap_bytes)
        self.edges: dict[int, Edge] = {}
        self.hold_time = 0.0  # No bulk datagram starts before it.
        self._queues: list[deque[Datagram]] = [deque() for _ in range(IDLE + 1)]
        self._is_sending, self._wake_time = False, 0.0
        self._max_bytes, self._loss_rate = node.settings.datagram_bytes, node.settings.loss_rate

    def get_edge(self, peer: Host, channel: int) -> Edge:
        """A new edge has no credit in either direction."""
        edge = self.edges.get(4 * peer.index + channel)
        if edge is None:
            edge = self.edges[4 * peer.index + channel] = Edge(peer, channel, self.host.session, self.clock.now)
            self.counter.edges.append(edge.credit)
        return edge

    def set_allowance(self, edge: Edge, allowance: EdgeAllowance, last_epoch: int) -> None:
        edge.credit.allowance, edge.last_epoch = allowance, max(edge.last_epoch, last_epoch)

    def close_edge(self, edge: Edge) -> None:
        edge.credit.allowance, edge.last_epoch, edge.blocked = NO_ALLOWANCE, 0, []

    def can_send(self, edge: Edge, message_class: int, byte_count: int, urgency: int) -> bool:
        return edge.credit.available_bytes >= byte_count and self.counter.has_room(message_class, byte_count, urgency)

    def count_queued_bytes(self, priority: int) -> int:
        return sum([datagram.unsent_bytes or datagram.byte_count for datagram in self._queues[priority]])

    def send_message(
        self, edge: Edge, message: Message, byte_count: int, message_class: int, priority: int, cover: int, urgency: int
    ) -> Datagram:
        datagram = Datagram(edge.peer, message, byte_count, message_class, priority)
        datagram.edge, datagram.cover, datagram.urgency = edge, cover, urgency
        self.enqueue(datagram)
        return datagram

    def send_grant(self, edge: Edge, priority: int, urgency: int = ROUTINE) -> None:
        """It is dropped if an earlier datagram on the edge carries the grant."""
        datagram = GrantDatagram(edge.peer, Grant(), HEADER_BYTES, STATUS_CLASS, priority)
        datagram.edge, datagram.urgency, edge.credit.has_unsent_grant = edge, urgency, True
        self.enqueue(datagram)

    def enqueue(self, datagram: Datagram) -> None:
        self._queues[datagram.priority].append(datagram)
        self._start_sending()

    def start_window(self, role: RoleBytes, is_renewal: bool) -> None:
        """An edge past its last epoch gets no more standing credit, and the credit of a silent one expires."""
        for edge in list(self.edges.values()):
            if edge.last_epoch < self.node.epoch:
                edge.credit.allowance = edge.credit.allowance._replace(standing_bytes=0)
            if (
                self.clock.now > max(edge.heard_time, edge.creation_time) + EXPIRY_SECONDS
                and edge.credit.outstanding_bytes
            ):
                edge.credit.expire_credit()
            if edge.blocked:
                self._unblock_edge(edge)
        self.counter.start_window(role, is_renewal)

    def receive_datagram(self, datagram: Datagram) -> None:
        sender, header, message = datagram.sender, datagram.header, datagram.message
        assert sender is not None and message is not None
        edge, is_covered = None, datagram.cover != UNSOLICITED
        if header is not None and datagram.edge is not None:
            edge = self.get_edge(sender, datagram.edge.channel)
            credit, session, limit_bytes = edge.credit, edge.credit.peer_session, edge.credit.send_limit_bytes
            edge.heard_time = self.clock.now
            is_covered &= credit.handle_header(header, datagram.byte_count if datagram.cover == CREDITED else 0)
            if (session and session != credit.peer_session) or header.peer_session not in (0, credit.session):
                self.send_grant(edge, OFFER)
            if credit.send_limit_bytes != limit_bytes:
                edge.probe_times.clear()
            if edge.blocked and credit.available_bytes >= edge.blocked[0].byte_count:
                self._unblock_edge(edge)
        self.host.class_bytes[datagram.message_class if is_covered else UNSOLICITED_CLASS] += datagram.byte_count
        if not is_covered:
            self.counter.record_unsolicited(datagram.byte_count)
        if isinstance(message, Probe):
            assert edge is not None
            self._handle_probe(edge, message)
        elif not isinstance(message, Grant):
            self.node.handle_message(sender, edge, message)

    def run(self) -> None:
        """The link is idle."""
        self._is_sending = False
        if self.host.node is not self.node:
            return
        for priority in range(IDLE + 1):
            queue = self._queues[priority]
            if queue and priority in (BULK, IDLE) and self.clock.now < self.hold_time:
                if self._wake_time < self.hold_time:
                    self._wake_time = self.hold_time
                    self.clock.schedule(self.hold_time - self.clock.now + 0.001, self._start_sending)
                return
            while queue:
                datagram = queue.popleft()
                if datagram.unsent_bytes or self._try_charge(datagram):
                    self._transmit_fragment(datagram)
                    return

    def _start_sending(self) -> None:
        if not self._is_sending:
            self._is_sending = True
            self.clock.schedule_event(0.0, self)

    def _try_charge(self, datagram: Datagram) -> bool:
        edge = datagram.edge
        if 0 < datagram.epoch < self.node.epoch or not datagram.prepare():
            return False
        if edge is not None and edge.channel == INPUTS and datagram.epoch == self.node.epoch:
            datagram.urgency = REPAIR
        if edge is not None and edge.peer.index not in self.node.paths.peers:
            datagram.record_drop()
            return False
        if edge is not None and self.clock.now > edge.sent_time + RELEASE_SECONDS:
            edge.credit.release_credit()
        byte_count, urgency = datagram.byte_count, datagram.urgency
        if edge is not None and datagram.cover == CREDITED:
            if not self.counter.try_send(edge.credit, datagram.message_class, byte_count, urgency):
                self._block_datagram(edge, datagram)
                return False
        elif not (datagram.is_prepaid or self.counter.try_charge(datagram.message_class, byte_count, urgency)):
            self.node.record_refusal(datagram.message_class)
            datagram.record_drop()
            return False
        if edge is not None:
            datagram.header, edge.sent_time = edge.credit.create_header(), self.clock.now
        datagram.record_departure()
        datagram.sender, datagram.unsent_bytes = self.host, byte_count
        self.host.class_bytes[datagram.message_class] += byte_count
        self.host.sent_bytes += byte_count
        return True

    def _transmit_fragment(self, datagram: Datagram) -> None:
        fragment_count = -(-datagram.byte_count // self._max_bytes) if datagram.priority >= BULK else 1
        byte_count = min(datagram.unsent_bytes, -(-datagram.byte_count // fragment_count))
        seconds = (byte_count + LINK_BYTES) / self.host.rate
        datagram.unsent_bytes -= byte_count
        self.host.sent_count += 1
        peer = datagram.peer
        if datagram.unsent_bytes:
            self._queues[datagram.priority].appendleft(datagram)
        elif peer is not None and self.node.world.draws.random() > self._loss_rate * fragment_count:
            self.clock.schedule_event(seconds + self.host.latency_seconds + peer.latency_seconds, datagram)
        self._is_sending = True
        self.clock.schedule_event(seconds, self)

    def _block_datagram(self, edge: Edge, datagram: Datagram) -> None:
        """It waits for a grant, or for this node's next window."""
        edge.blocked.append(datagram)
        edge.blocked.sort(key=lambda item: (item.urgency, item.epoch))
        if edge.credit.available_bytes >= datagram.byte_count:
            self.node.record_refusal(datagram.message_class)
        elif datagram.urgency < edge.probe_urgency:
            edge.probe_count += 1
            self._send_probe(edge, edge.probe_count, FIRST_PROBE_SECONDS)

    def _unblock_edge(self, edge: Edge) -> None:
        datagrams, edge.blocked = edge.blocked, []
        if edge.credit.available_bytes >= datagrams[0].byte_count:
            edge.probe_urgency, edge.probe_count = NOT_PROBING, edge.probe_count + 1
        for datagram in datagrams:
            self.enqueue(datagram)

    def _send_probe(self, edge: Edge, probe_count: int, retry_seconds: float) -> None:
        """The interval grows to the period of a pause. Only a more urgent datagram starts a new series."""
        if probe_count != edge.probe_count:
            return
        edge.blocked = [item for item in edge.blocked if not 0 < item.epoch < self.node.epoch and item.prepare()]
        if not edge.blocked or edge.credit.available_bytes >= edge.blocked[0].byte_count:
            edge.probe_urgency = NOT_PROBING
            return
        probe = Probe(edge.blocked[0].byte_count, edge.blocked[0].urgency)
        edge.probe_urgency = probe.urgency
        probe_times = edge.probe_times.setdefault(max(VIEW, min(ROUTINE, probe.urgency)), [])
        is_silent = len(probe_times) >= MAX_UNANSWERED_PROBE_COUNT
        if not is_silent or self.clock.now >= probe_times[-1] + self.node.world.facts.pause_seconds:
            probe_times.append(self.clock.now)
            self.send_message(edge, probe, HEADER_BYTES, STATUS_CLASS, CONTROL, UNSOLICITED, probe.urgency)
        next_seconds = min(5 * retry_seconds, self.node.world.facts.pause_seconds)
        self.node.start_timer(retry_seconds, self._send_probe, edge, probe_count, next_seconds)

    def _handle_probe(self, edge: Edge, probe: Probe) -> None:
        byte_count, credit, urgency = probe.byte_count, edge.credit, max(VIEW, probe.urgency)
        batch_bytes = byte_count * (1 if edge.channel == INPUTS else 4 if edge.channel == MESH else 2)
        has_credit = credit.outstanding_bytes >= byte_count
        if has_credit or any(self.counter.try_grant(credit, size, urgency) for size in (batch_bytes, byte_count)):
            self.send_grant(edge, CONTROL, urgency)
        else:
            self.node.world.refusals[f"credit for {MessageClass(credit.message_class).name}"] += 1
