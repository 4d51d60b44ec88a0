"""The send queues and the token bucket that all of a node's datagrams pass through.

A message whose peer is at its own rate limit lets the others pass. In any interval of `t` seconds the pacer emits at
most `rate * (t + TIMER_SLACK_SECONDS)` bytes plus two datagrams, link overhead included. The copies of a broadcast
may raise that to four, and a packet train to its length.
"""

import itertools
import math
from collections import Counter, deque
from collections.abc import Callable, Hashable
from dataclasses import dataclass

from loom_mesh.network import bundles
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.interface import Address, Clock, Priority, Timer
from loom_mesh.network.limits import TransportLimits
from loom_mesh.network.rate_control import RateControl
from loom_mesh.network.sessions import Session
from loom_mesh.network.wire import Kind, compute_overhead_bytes, count_fragments, get_ip_header_bytes

_MIN_TIMER_SECONDS = 0.002  # Fast links send several datagrams per wake-up.
_MAX_LEAD_SECONDS = 1.4  # What leaves early waits in the router, where no priority applies and no timeout sees it.
_CONTROL_LEAD_BYTES = 100  # One short datagram, so that a late timer does not leave the uplink idle.
_MAX_QUEUED_MESSAGES = 16_384
_MAX_BUNDLING_DISTANCE = 32  # In queued messages.


@dataclass(slots=True, eq=False)
class OutboundMessage:
    session: Session
    kind: Kind
    payload: bytes
    priority: Priority
    tag: Hashable
    address: Address = ("", 0)
    fragment_count: int = 1
    max_datagram_bytes: int = 0
    overhead_bytes: int = 0  # Per datagram, at IP level.
    sequence: int | None = None  # Allocated when the first fragment leaves, so that numbers rise in that order.
    next_index: int = 0
    repair_indices: tuple[int, ...] = ()
    repair_count: int = 0
    queue_time: float = 0.0
    last_send_time: float = 0.0
    queued_bytes: int = 0  # Zero if and only if the message is in no queue.
    is_copy: bool = False
    is_probe: bool = False  # It may test the path when it leaves.
    account: TrafficAccount = TrafficAccount.FINALITY  # That of its credit. A reply needs none.

    def create_copy(self) -> "OutboundMessage":
        return OutboundMessage(self.session, self.kind, self.payload, self.priority, self.tag, is_copy=True)

    def set_route(self, address: Address, datagram_bytes: int) -> None:
        self.address, self.overhead_bytes = address, get_ip_header_bytes(address)
        self.max_datagram_bytes = datagram_bytes
        if self.kind is not Kind.HANDSHAKE:  # Its payload is the whole datagram.
            self.fragment_count = count_fragments(len(self.payload), datagram_bytes)
            self.overhead_bytes += compute_overhead_bytes(self.fragment_count)

    def get_wire_bytes(self) -> int:
        return len(self.payload) + self.fragment_count * self.overhead_bytes

    def get_datagram_bytes(self, index: int) -> int:
        size, count = len(self.payload), self.fragment_count
        return (index + 1) * size // count - index * size // count + self.overhead_bytes


class Pacer:
    def __init__(
        self,
        clock: Clock,
        limits: TransportLimits,
        uplink: RateControl,
        send_fragment: Callable[[OutboundMessage, int, bool], None],
    ) -> None:
        self.overflow_count = 0
        self._started_counts, self._wait_seconds = Counter[Priority](), [0.0] * len(Priority)
        self._clock = clock
        self._limits = limits
        self._send_fragment = send_fragment
        self._queues: list[deque[OutboundMessage]] = [deque() for _ in Priority]
        self._queued_bytes = [0] * len(Priority)
        self._max_queued_bytes = limits.buffer_bytes
        self._uplink = uplink
        self._timer: Timer | None = None
        self._timer_time = 0.0
        self._is_sending = False
        self._is_closed = False

    def get_queued_bytes(self, lowest_priority: Priority) -> int:
        return sum(self._queued_bytes[: lowest_priority + 1])

    def get_wait_statistics(self) -> dict[str, int]:
        """Return, by priority, the messages that have begun to leave, and their total wait here and in the router."""
        statistics = {}
        for priority, count in sorted(self._started_counts.items()):
            statistics[f"{priority.name.lower()}_messages"] = count
            statistics[f"{priority.name.lower()}_wait_milliseconds"] = round(1000 * self._wait_seconds[priority])
        return statistics

    def queue_message(self, message: OutboundMessage) -> None:
        """Append a message. A full queue drops its oldest messages, which are the most likely to be obsolete."""
        queue, is_gossip = self._queues[message.priority], message.priority == Priority.GOSSIP
        if is_gossip and self._try_bundle_message(message):
            return
        queue.append(message)
        message.queue_time = self._clock.time()
        self._add_queued_bytes(message, message.get_wire_bytes())
        while len(queue) > 1 and (
            self._queued_bytes[message.priority] > self._max_queued_bytes or len(queue) > _MAX_QUEUED_MESSAGES
        ):
            self._clear_message(queue.popleft())
            self.overflow_count += 1
        if not is_gossip:
            self.send_due_datagrams()
        elif not self._is_closed:  # The current event may add further messages to its datagram.
            self._set_timer(self._clock.time(), self._clock.time())

    def _try_bundle_message(self, message: OutboundMessage) -> bool:
        """Append `message` to the latest one for its peer, if that still waits and has room."""
        recent = itertools.islice(reversed(self._queues[message.priority]), _MAX_BUNDLING_DISTANCE)
        last = next((item for item in recent if item.session is message.session), None)
        if last is None or last.next_index or (last.tag, last.account) != (message.tag, message.account):
            return False
        payloads = [*bundles.split_payload(last.payload), *bundles.split_payload(message.payload)]
        payload = bundles.join_payloads(payloads)
        if len(payloads) > bundles.MAX_MESSAGE_COUNT or count_fragments(len(payload), last.max_datagram_bytes) > 1:
            return False
        self._add_queued_bytes(last, len(payload) - len(last.payload))
        last.payload = payload
        return True

    def queue_repairs(self, message: OutboundMessage, indices: list[int]) -> None:
        """Resend fragments ahead of the other messages of the same priority."""
        if not message.queued_bytes:
            self._queues[message.priority].appendleft(message)
        message.repair_indices += tuple(indices)
        self._add_queued_bytes(message, sum(map(message.get_datagram_bytes, indices)))
        self.send_due_datagrams()

    def cancel_messages(self, tag: Hashable) -> None:
        self._cancel_matches(lambda message: message.tag == tag and message.kind is Kind.MESSAGE)

    def cancel_revoked_messages(self, session: Session, closed_account: int) -> None:
        """A message that has begun to leave is completed."""
        self._cancel_matches(
            lambda item: item.session is session and item.account >= closed_account and not item.next_index
        )

    def _cancel_matches(self, is_match: Callable[[OutboundMessage], bool]) -> None:
        for queue in self._queues:
            for _ in range(len(queue)):
                message = queue.popleft()
                if is_match(message):
                    self._clear_message(message)
                else:
                    queue.append(message)
        self.send_due_datagrams()

    def drop_messages(self, highest_priority: Priority) -> None:
        """Drop what waits at `highest_priority` or behind it."""
        for queue in self._queues[highest_priority:]:
            while queue:
                self._clear_message(queue.pop())

    def close(self) -> None:
        self._is_closed = True
        self.drop_messages(Priority.LIVENESS)
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None

    def send_due_datagrams(self) -> None:
        if self._is_sending or self._is_closed:
            return
        self._is_sending = True
        try:
            while self._send_next_datagram():
                pass
        finally:
            self._is_sending = False

    def _send_next_datagram(self) -> bool:
        limits, now = self._limits, self._clock.time()
        if (message := self._select_message(now)) is None:
            return False
        flow = message.session.flow if message.fragment_count > 1 else None
        index = message.repair_indices[0] if message.repair_indices else message.next_index
        byte_count = message.get_datagram_bytes(index)
        due_time = now if flow and flow.is_in_train else self._uplink.idle_time
        if message.priority <= Priority.VOTE:
            # A vote does not wait here for the previous fragment's tokens; the fragments after it repay the debt.
            lead_bytes = (4 if message.priority == Priority.BROADCAST else 2) * limits.datagram_bytes
            due_time -= min((lead_bytes - byte_count) / self._uplink.rate, _MAX_LEAD_SECONDS)
        elif message.priority == Priority.CONTROL:
            due_time -= _CONTROL_LEAD_BYTES / self._uplink.rate
        if due_time > now + 1e-6:
            self._set_timer(due_time, now)
            return False
        if not message.next_index:
            self._started_counts[message.priority] += 1
            self._wait_seconds[message.priority] += max(now, self._uplink.idle_time) - message.queue_time
        self._uplink.record_sent(byte_count + limits.link_overhead_bytes, now)
        if flow:
            flow.control.record_sent(byte_count + limits.link_overhead_bytes, now)
        if is_repair := bool(message.repair_indices):
            message.repair_indices = message.repair_indices[1:]
        else:
            message.next_index += 1
        message.last_send_time = now
        self._add_queued_bytes(message, -byte_count)
        if not message.queued_bytes:
            self._queues[message.priority].remove(message)
        self._send_fragment(message, index, is_repair)
        return True

    def _select_message(self, now: float) -> OutboundMessage | None:
        """Return the first message that its peer's rate admits. If there is none, set the timer for the earliest."""
        due_time = math.inf
        for message in itertools.chain.from_iterable(self._queues):
            flow = message.session.flow
            if not flow or message.fragment_count == 1 or flow.is_in_train or flow.control.idle_time <= now + 1e-6:
                return message
            due_time = min(due_time, flow.control.idle_time)
        if due_time < math.inf:
            self._set_timer(due_time, now)
        return None

    def _add_queued_bytes(self, message: OutboundMessage, byte_count: int) -> None:
        message.queued_bytes += byte_count
        self._queued_bytes[message.priority] += byte_count

    def _clear_message(self, message: OutboundMessage) -> None:
        message.repair_indices = ()
        self._add_queued_bytes(message, -message.queued_bytes)

    def _set_timer(self, due_time: float, now: float) -> None:
        if self._timer is not None:
            if self._timer_time <= due_time:
                return
            self._timer.cancel()
        self._timer_time = due_time
        self._timer = self._clock.call_later(max(due_time - now, _MIN_TIMER_SECONDS), self._handle_timer)

    def _handle_timer(self) -> None:
        self._timer = None
        self.send_due_datagrams()
