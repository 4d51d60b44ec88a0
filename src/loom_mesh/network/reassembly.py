"""The receiver's side of fragmentation: partial messages and the timers of their NACKs.

Fragments leave in order, so a skipped index is a loss once the peer's reordering time has passed. A missing tail is
ambiguous, because the sender may be slow or pre-empted. It is reported only after the whole tail should have arrived
at the peer's measured pace, and with a steeper backoff.
"""

import math
from collections import OrderedDict
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from loom_mesh.network import wire
from loom_mesh.network.backoff import Backoff
from loom_mesh.network.interface import Clock, Timer
from loom_mesh.network.limits import TransportLimits
from loom_mesh.network.meter import Admission
from loom_mesh.network.sessions import Session

_MAX_PARTIAL_MESSAGES_PER_PEER = 64
_MAX_UNANSWERED_NACKS = 6
_MAX_TAIL_PROBE_FRAGMENTS = 3  # Any of them reveals the losses before it.
_MAX_REORDER_SECONDS = 0.5
_MIN_TAIL_TIMEOUT_SECONDS = 0.1  # Covers scheduling delays on the sender.
_MIN_LATE_PEERS = 2  # With this many, the cause is probably this node's own link.
_LATE_PEER_WINDOWS = 2  # For which a peer counts as late.
_MAX_GAP_INTERVALS = 4
_TIMER_TOLERANCE_SECONDS = 0.001
_NACK_BACKOFF, _TAIL_BACKOFF = Backoff(growth=1.5), Backoff(growth=3.0)


@dataclass(slots=True, eq=False)
class PartialMessage:
    session: Session
    sequence: int
    fragment_count: int
    fragment_bytes: int
    admission: Admission
    fragments: dict[int, bytes] = field(default_factory=dict)
    next_index: int = 0  # One above the highest index received.
    nack_times: dict[int, float] = field(default_factory=dict)  # When to report each skipped index, by ascending index.
    skip_times: dict[int, float] = field(default_factory=dict)  # When each of them was skipped.
    reported_index: int = -1  # The highest skipped index reported.
    timed_index: int | None = None  # The skipped index whose repair is being timed...
    timed_nack_time: float = 0.0  # ...from its first report.
    unanswered_nack_count: int = 0
    nack_count: int = 0
    last_arrival_time: float = 0.0
    tail_nack_time: float = math.inf
    timer: Timer | None = None
    timer_time: float = math.inf

    def is_missing(self, fragment: wire.Fragment) -> bool:
        return (
            fragment.fragment_count == self.fragment_count
            and abs(len(fragment.data) - self.fragment_bytes) <= 1
            and fragment.fragment_index not in self.fragments
        )


class Reassembler:
    def __init__(
        self, clock: Clock, limits: TransportLimits, send_nack: Callable[[PartialMessage, bytes], None]
    ) -> None:
        self.unrequested_bytes = 0  # Full size of the unrequested partial messages. Grants bound the others.
        self._clock = clock
        self._limits = limits
        self._send_nack = send_nack
        self._messages: dict[Session, dict[int, PartialMessage]] = {}
        self._unrequested_sizes: dict[PartialMessage, int] = {}
        self._default_interval_seconds = 2 * limits.datagram_bytes / limits.uplink_bytes_per_second
        self._retention_seconds = limits.retention_seconds
        self._late_peers: OrderedDict[bytes, float] = OrderedDict()  # The latest few, with expiry times.

    def __len__(self) -> int:
        return sum(map(len, self._messages.values()))

    def get_jitter_seconds(self, session: Session | None = None) -> float:
        """Return how late a datagram may arrive from `session`, or by default from any peer."""
        while self._late_peers and next(iter(self._late_peers.values())) <= self._clock.time():
            self._late_peers.popitem(last=False)
        is_late = len(self._late_peers) >= _MIN_LATE_PEERS or (session and session.transport_key in self._late_peers)
        return self._limits.window_seconds / 4 if is_late else 0

    def has_message(self, session: Session) -> bool:
        return session in self._messages

    def get_message(self, session: Session, sequence: int) -> PartialMessage | None:
        messages = self._messages.get(session)
        return messages.get(sequence) if messages else None

    def open_message(
        self, session: Session, sequence: int, fragment: wire.Fragment, admission: Admission
    ) -> PartialMessage:
        if len(self._messages.get(session, ())) >= _MAX_PARTIAL_MESSAGES_PER_PEER:
            self.discard_message(min(self._messages[session].values(), key=lambda other: other.last_arrival_time))
        message = PartialMessage(session, sequence, fragment.fragment_count, len(fragment.data), admission)
        if admission is Admission.UNREQUESTED:
            size = message.fragment_count * message.fragment_bytes
            while self._unrequested_sizes and self.unrequested_bytes + size > self._limits.buffer_bytes:
                self.discard_message(next(iter(self._unrequested_sizes)))
            self._unrequested_sizes[message] = size
            self.unrequested_bytes += size
        self._messages.setdefault(session, {})[sequence] = message
        return message

    def discard_message(self, message: PartialMessage) -> None:
        if message.timer is not None:
            message.timer.cancel()
            message.timer = None
        self.unrequested_bytes -= self._unrequested_sizes.pop(message, 0)
        del self._messages[message.session][message.sequence]
        if not self._messages[message.session]:
            del self._messages[message.session]

    def close(self) -> None:
        for messages in list(self._messages.values()):
            for message in list(messages.values()):
                self.discard_message(message)

    def add_fragment(self, message: PartialMessage, fragment: wire.Fragment) -> bytes | None:
        """Store a fragment for which `message.is_missing` holds. Return the payload if it was the last one."""
        index, now = fragment.fragment_index, self._clock.time()
        message.fragments[index] = fragment.data
        message.session.inbound_progress_bytes += len(fragment.data)
        self._update_estimates(message, index, now)
        if now - message.skip_times.pop(index, now) > _MAX_REORDER_SECONDS and not fragment.is_repair:
            self._record_late_peer(message.session.transport_key)
        if len(message.fragments) == message.fragment_count:
            self.discard_message(message)
            return b"".join(map(message.fragments.pop, range(message.fragment_count)))
        due_time = now + self._retention_seconds
        if index > message.next_index:
            # Several missing fragments suggest reordering. On a fast link, the extra wait is negligible.
            extra_count = min(_MAX_GAP_INTERVALS, index - len(message.fragments))
            due_time = now + message.session.reorder_seconds + extra_count * self._default_interval_seconds
            message.nack_times.update(dict.fromkeys(range(message.next_index, index), due_time))
            message.skip_times.update(dict.fromkeys(range(message.next_index, index), now))
        elif message.unanswered_nack_count and message.nack_times:
            due_time = min(message.nack_times.values())
        message.nack_times.pop(index, None)
        message.next_index = max(message.next_index, index + 1)
        message.last_arrival_time = now
        message.unanswered_nack_count = 0
        message.tail_nack_time = now + self._compute_tail_timeout(message)
        self._set_timer(message, min(due_time, message.tail_nack_time), now)
        return None

    def _record_late_peer(self, transport_key: bytes) -> None:
        """An original fragment was overtaken by far, so further NACKs would only cause duplicates."""
        self._late_peers[transport_key] = self._clock.time() + _LATE_PEER_WINDOWS * self._limits.window_seconds
        self._late_peers.move_to_end(transport_key)
        if len(self._late_peers) > _MIN_LATE_PEERS:
            self._late_peers.popitem(last=False)

    def _update_estimates(self, message: PartialMessage, index: int, now: float) -> None:
        session = message.session
        if index >= message.next_index:
            if message.next_index:
                sample = (now - message.last_arrival_time) / (index + 1 - message.next_index)
                mean = session.fragment_interval_seconds
                # One pre-emption must not inflate the estimate for the peer's next messages.
                session.fragment_interval_seconds = (
                    sample if mean is None else 0.75 * mean + 0.25 * min(sample, 4 * mean + 0.05)
                )
        elif index > message.reported_index:
            delay = now - message.skip_times[index]
            session.reorder_seconds = min(max(session.reorder_seconds, 1.5 * delay), _MAX_REORDER_SECONDS)
        elif index == message.timed_index:
            session.repair_seconds += 0.25 * (now - message.timed_nack_time - session.repair_seconds)
            message.timed_index = None

    def _get_interval_seconds(self, session: Session) -> float:
        interval_seconds = session.fragment_interval_seconds
        return self._default_interval_seconds if interval_seconds is None else interval_seconds

    def _compute_tail_timeout(self, message: PartialMessage) -> float:
        tail_count = message.fragment_count - message.next_index
        if not tail_count:
            return math.inf
        timeout = 1.5 * (tail_count + 1) * self._get_interval_seconds(message.session) + _MIN_TAIL_TIMEOUT_SECONDS
        if message.unanswered_nack_count:
            return _TAIL_BACKOFF.compute_delay(
                max(timeout, message.session.repair_seconds), message.unanswered_nack_count
            )
        return timeout

    def _set_timer(self, message: PartialMessage, due_time: float, now: float) -> None:
        # The tail's deadline moves with every fragment. Keeping a slightly late timer avoids one timer per fragment.
        delay = max(due_time - now, _TIMER_TOLERANCE_SECONDS)
        if message.timer is not None:
            if message.timer_time <= now + 1.25 * delay:
                return
            message.timer.cancel()
        message.timer_time = now + delay
        message.timer = self._clock.call_later(delay, partial(self._handle_timer, message))

    def _handle_timer(self, message: PartialMessage) -> None:
        message.timer = None
        now = self._clock.time()
        due_time = message.last_arrival_time + self._retention_seconds
        if now + _TIMER_TOLERANCE_SECONDS >= due_time:
            self.discard_message(message)
            return
        body = None
        earliest_time = message.last_arrival_time + self.get_jitter_seconds(message.session)
        if now + _TIMER_TOLERANCE_SECONDS < earliest_time:
            due_time = earliest_time
        elif (
            message.unanswered_nack_count < _MAX_UNANSWERED_NACKS
            and message.nack_count < message.fragment_count + _MAX_UNANSWERED_NACKS
        ):
            body = self._build_nack(message, now)
            due_time = min(due_time, message.tail_nack_time, *message.nack_times.values())
        self._set_timer(message, due_time, now)
        if body is not None:
            self._send_nack(message, body)

    def _build_nack(self, message: PartialMessage, now: float) -> bytes | None:
        """Return a NACK for what is due, if anything is, and schedule its repetition."""
        horizon = now + _TIMER_TOLERANCE_SECONDS
        lost_indices = [index for index, nack_time in message.nack_times.items() if nack_time <= horizon]
        tail_count = 0
        if message.tail_nack_time <= horizon:
            tail_count = min(message.fragment_count - message.next_index, _MAX_TAIL_PROBE_FRAGMENTS)
        if not lost_indices and not tail_count:
            return None
        body, reported_count = wire.encode_nack(message.sequence, tail_count, lost_indices)
        message.nack_count += 1
        if lost_indices:
            timeout = 2 * (message.session.repair_seconds + self._get_interval_seconds(message.session))
            timeout += reported_count * self._get_interval_seconds(message.session) + message.session.reorder_seconds
            retry_time = now + _NACK_BACKOFF.compute_delay(timeout, message.unanswered_nack_count)
            message.nack_times.update(dict.fromkeys(lost_indices[:reported_count], retry_time))
            if lost_indices[reported_count - 1] > message.reported_index:
                message.reported_index = lost_indices[reported_count - 1]
                if message.timed_index is None:
                    message.timed_index, message.timed_nack_time = message.reported_index, now
        # Many scattered losses take several NACKs; only the one with the lowest index starts a new round.
        if tail_count or lost_indices[0] == next(iter(message.nack_times)):
            message.unanswered_nack_count += 1
        if tail_count:
            message.tail_nack_time = now + self._compute_tail_timeout(message)
        return body
