"""Starts and answers handshakes, and recovers a session after either side has restarted.

A handshake replaces the first challenge of a path, and validates both addresses. A node that cannot decrypt a datagram
answers with a reset, which is shorter and has no authentication. A reset only makes the sender start a handshake. If
that shows a new process, the sender retransmits the messages that it has sent since the start of that process.
"""

import math
from collections import OrderedDict
from collections.abc import Callable
from typing import NamedTuple, Protocol

from loom_mesh.network import wire
from loom_mesh.network.backoff import Backoff
from loom_mesh.network.interface import Address
from loom_mesh.network.key_exchange import RESPONSE_BYTES, Initiation, KeyExchange, compute_initiation_bytes
from loom_mesh.network.limits import TransportLimits
from loom_mesh.network.pacer import OutboundMessage
from loom_mesh.network.path_messages import Challenge, Confirmation, PathMessage
from loom_mesh.network.paths import MAX_WAIT_SECONDS, PathManager
from loom_mesh.network.sessions import Session, SessionKeys
from loom_mesh.network.wire import HandshakeType, Kind

_MAX_DEFERRED_MESSAGES = 4  # For each peer.
_DEPARTURE_MEMORY_SECONDS, _MAX_DEPARTURES = 10.0, 4096
_MAX_RETRANSMITTED_FRAGMENTS = 4  # Longer messages were requested, and the new process knows of no request.
_TRANSIT_SECONDS = 0.5  # A reported uptime is about this old. No node restarts faster.
_RESET_INTERVAL_SECONDS, _RESET_BURST_COUNT = 1.0, 64  # To all addresses together.
_RESET_BACKOFF, _FIRST_RESET_SECONDS, _MAX_RESET_SOURCES = Backoff(max_exponent=6), 0.5, 256
_REKEY_BACKOFF = Backoff(max_exponent=6)
_HANDSHAKE_ATTEMPT_INTERVAL = 3  # Every third attempt on a silent path is a handshake, in case the resets get lost.


class HandshakeHost(Protocol):
    """The endpoint, as `Handshaker` uses it."""

    def send_handshake(self, session: Session, address: Address | None, data: bytes, is_funded: bool) -> bool:
        """An `address` of None selects the relay. Unless `is_funded`, the traffic budget may refuse `data`."""

    def get_introduction(self, session: Session) -> bytes | None:
        """Return this node's ticket, possibly empty, if the peer may not know its key."""

    def admit_initiation(self, initiation: Initiation, byte_count: int) -> bool:
        """Return whether the quotas allow a response. `byte_count` includes it."""

    def handle_peer_restart(self, session: Session) -> None: ...

    def submit_message(self, message: OutboundMessage) -> None: ...


class _Departure(NamedTuple):
    time: float
    message: OutboundMessage
    keys: SessionKeys


class Handshaker:
    def __init__(
        self,
        paths: PathManager,
        limits: TransportLimits,
        host: HandshakeHost,
        on_contact: Callable[[Session], object],
    ) -> None:
        self._paths, self._clock, self._host, self._on_contact = paths, paths.clock, host, on_contact
        self._datagram_bytes = limits.datagram_bytes
        self._key_exchange = KeyExchange(paths.clock, paths.sessions, paths.mtu)
        self._departures: OrderedDict[tuple[Address | None, int], _Departure] = OrderedDict()  # By sequence number.
        self._reset_time = -math.inf  # A token bucket.
        self._reset_sources: OrderedDict[Address, tuple[int, float]] = OrderedDict()  # Count, and time of the latest.

    def needs_handshake(self, session: Session, message: PathMessage) -> bool:
        attempt_count = session.path.attempt_count
        is_due = attempt_count > 0 and attempt_count % _HANDSHAKE_ATTEMPT_INTERVAL == 0
        return session.keys is None or (is_due and isinstance(message, Challenge))

    def defer_message(self, session: Session, address: Address, message: PathMessage, max_bytes: float) -> int:
        """Start a handshake that `message` follows, or that replaces it. Return the IP bytes that were queued."""
        if not isinstance(message, Challenge):
            deferred = {**session.deferred_messages, (address, message): self._clock.time() + MAX_WAIT_SECONDS}
            session.deferred_messages = dict(list(deferred.items())[-_MAX_DEFERRED_MESSAGES:])
        return self.start_handshake(session, address, self._paths.has_waiting_messages(session), max_bytes)

    def start_handshake(
        self, session: Session, address: Address | None, is_funded: bool, max_bytes: float = math.inf
    ) -> int:
        """Return the IP bytes that were queued. A retry adds this node's whole key and its ticket."""
        now, introduction = self._clock.time(), self._host.get_introduction(session)
        initiation_time = session.initiation_times.get(address)
        if initiation_time is not None and now < initiation_time + self._paths.timeout_seconds / 2:
            return 0
        is_retry = initiation_time is not None
        has_whole_key, ticket = is_retry or introduction is not None, introduction if is_retry else None
        byte_count = compute_initiation_bytes(has_whole_key)
        if not ticket or byte_count + len(ticket) + wire.IPV6_UDP_HEADER_BYTES > self._datagram_bytes:
            ticket = b""
        byte_count += len(ticket) + (wire.get_ip_header_bytes(address) if address else 0)
        if byte_count > max_bytes:
            return 0
        data = self._key_exchange.create_initiation(session, address, has_whole_key, ticket)
        if not self._host.send_handshake(session, address, data, is_funded):
            return 0
        session.initiation_times = dict(list({**session.initiation_times, address: now}.items())[-4:])
        return byte_count

    def handle_datagram(self, data: bytes, source: Address | None) -> bool:
        """Return whether the handshake datagram `data` had an effect. A `source` of None stands for a relay."""
        if data[0] == HandshakeType.RESET:
            return self._handle_reset(data, source)
        if data[0] == HandshakeType.RESPONSE:
            return self._handle_response(data, source)
        if (initiation := self._key_exchange.read_initiation(data, source[0] if source else "")) is None:
            return False
        byte_count = len(data) + RESPONSE_BYTES + 2 * (wire.get_ip_header_bytes(source) if source else 0)
        if not self._host.admit_initiation(initiation, byte_count):
            return False
        session, now = initiation.session, self._clock.time()
        # A full window must not keep a restarted peer out, but no peer gets more than one response beyond the budget.
        window_index = self._paths.sender.budget.window_index, int(now / MAX_WAIT_SECONDS)
        is_funded, session.response_window = session.response_window != window_index, window_index
        self._host.send_handshake(session, source, self._key_exchange.create_response(initiation, source), is_funded)
        if session.keys is None and not session.path.attempt_count and len(session.answered_key_prefixes) == 1:
            session.path.next_attempt_time = now + self._paths.timeout_seconds / 2  # The confirmation is on its way.
        return True

    def adopt_keys(self, session: Session, keys: SessionKeys, source: Address | None) -> None:
        """The peer has proved that it holds `keys`. Call `flush_messages` once the path has recorded the arrival."""
        previous_keys = session.keys
        session.confirm_keys(keys)
        session.initiation_times = {}
        self._paths.limit_datagrams(session, keys.peer_datagram_bytes)
        if source and source == keys.address:
            self._paths.validate_address(session, source)
        if previous_keys and previous_keys.peer_session_id != keys.peer_session_id:
            self._host.handle_peer_restart(session)
            session.retransmission_time = keys.peer_start_time - _TRANSIT_SECONDS
        elif previous_keys:
            keys.rekey_count, keys.next_rekey_time = previous_keys.rekey_count, previous_keys.next_rekey_time

    def flush_messages(self, session: Session, source: Address | None) -> bool:
        """Send what has waited for new keys. Return whether anything had."""
        now, deferred, session.deferred_messages = self._clock.time(), session.deferred_messages, {}
        byte_count = sum(
            self._paths.sender.send_path_message(session, address, message)
            for (address, message), expiry_time in deferred.items()
            if now < expiry_time
        )
        messages = self._take_lost_messages(session)
        has_messages = bool(byte_count or messages) or self._paths.has_waiting_messages(session)
        for message in messages:
            self._host.submit_message(message)
        self._paths.release_messages(session)
        if source:
            self._paths.send_outdated_record(session, source)
            self._on_contact(session)
        return has_messages

    def record_departure(self, message: OutboundMessage, address: Address | None) -> None:
        """Call for the first fragment of each message."""
        now, keys, departures = self._clock.time(), message.session.keys, self._departures
        if keys is None or message.sequence is None:
            return
        departures[address, message.sequence] = _Departure(now, message, keys)
        start_time = now - _DEPARTURE_MEMORY_SECONDS
        while len(departures) > _MAX_DEPARTURES or next(iter(departures.values())).time < start_time:
            departures.popitem(last=False)
        if keys.is_expired(now):
            self._replace_keys(message.session, keys, address)

    def send_reset(self, data: bytes, source: Address) -> None:
        """Answer a datagram that no key decrypts. Anyone can send one, so the resets to each address back off."""
        now, (count, time) = self._clock.time(), self._reset_sources.get(source, (0, -math.inf))
        delay_seconds = _RESET_BACKOFF.compute_delay(_FIRST_RESET_SECONDS, count - 1)
        reset_time = max(self._reset_time, now - _RESET_BURST_COUNT * _RESET_INTERVAL_SECONDS)
        if now < time + delay_seconds or reset_time > now:
            return
        self._reset_time = reset_time + _RESET_INTERVAL_SECONDS
        self._reset_sources.pop(source, None)
        self._reset_sources[source] = count + 1 if now < time + 4 * delay_seconds else 1, now
        if len(self._reset_sources) > _MAX_RESET_SOURCES:
            self._reset_sources.popitem(last=False)
        self._paths.sender.send_datagram(wire.encode_reset(data), source)

    def _handle_reset(self, data: bytes, source: Address | None) -> bool:
        """Sequence numbers start at random, so only a party that has seen the datagram can name it."""
        departure = self._departures.get((source, wire.decode_sequence(data[1:])))
        if departure is None or len(data) != 1 + wire.SEQUENCE_BYTES:
            return False
        session = departure.message.session
        return departure.keys is session.keys and self._replace_keys(session, departure.keys, source)

    def _replace_keys(self, session: Session, keys: SessionKeys, address: Address | None) -> bool:
        """The current keys stay in use meanwhile. The handshakes back off while they find the same process."""
        now = self._clock.time()
        if now < keys.next_rekey_time:
            return False
        is_repeated = now < keys.next_rekey_time + 4 * MAX_WAIT_SECONDS
        keys.rekey_count = keys.rekey_count + 1 if is_repeated else 0
        keys.next_rekey_time = now + _REKEY_BACKOFF.compute_delay(self._paths.timeout_seconds / 2, keys.rekey_count)
        return self.start_handshake(session, address, is_funded=True) > 0

    def _handle_response(self, data: bytes, source: Address | None) -> bool:
        if (response := self._key_exchange.read_response(data)) is None:
            return False
        session, keys, initiation_time = response
        self.adopt_keys(session, keys, source)
        if source:
            self._paths.record_reply_time(self._clock.time() - initiation_time)
            self._paths.record_arrival(session, source, len(data), is_newest=True)
        if not self.flush_messages(session, source) and source:
            self._paths.send_reply(session, source, Confirmation())
        return True

    def _take_lost_messages(self, session: Session) -> list[OutboundMessage]:
        """Return copies of the messages that only the peer's new process can have received. Each gets one copy."""
        start_time, session.retransmission_time = session.retransmission_time, math.inf
        if start_time == math.inf:
            return []
        departures = {key: item for key, item in self._departures.items() if item.message.session is session}
        messages = []
        for key, (time, message, keys) in departures.items():
            if session.keys and keys.peer_session_id != session.keys.peer_session_id:
                del self._departures[key]
                is_lost = time >= start_time and message.kind is Kind.MESSAGE and not message.queued_bytes
                if is_lost and not message.is_copy and message.fragment_count <= _MAX_RETRANSMITTED_FRAGMENTS:
                    messages.append(message.create_copy())
        return messages
