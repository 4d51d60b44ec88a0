"""The `Transport` of real sockets and of the simulator: datagrams and time in, datagrams and messages out.

There is no handshake and no acknowledgement. The endpoint does no I/O and draws no random numbers. It is not
thread-safe. docs/transport.md gives the rules and their limits.
"""

import hmac
import math
from collections import Counter, deque
from collections.abc import Callable, Hashable, Sequence

from loom_mesh.crypto.keys import derive_transport_key
from loom_mesh.network import wire
from loom_mesh.network.budget import TrafficBudget
from loom_mesh.network.cipher import CipherFactory, derive_ciphers
from loom_mesh.network.interface import Address, Clock, Peer, Priority
from loom_mesh.network.limits import TransportLimits
from loom_mesh.network.meter import Admission, Meter
from loom_mesh.network.pacer import OutboundMessage, Pacer
from loom_mesh.network.reassembly import PartialMessage, Reassembler
from loom_mesh.network.repair import RepairBuffer, select_repairs
from loom_mesh.network.sessions import Session, SessionTable
from loom_mesh.network.wire import Kind

AMPLIFICATION_FACTOR = 3  # Bytes sent to an unvalidated address per byte received, as in QUIC.
_MAX_DEFERRED_MESSAGES = 32
_MAX_DUPLICATE_ALLOWANCE = 8
_RESYNC_INTERVAL_SECONDS = 1.0


class Endpoint:
    """`get_wall_time` starts the sequence clock (see `sessions`); the default is `clock.time`."""

    def __init__(
        self,
        clock: Clock,
        secret_key: bytes,
        run_id: bytes,
        send_datagram: Callable[[bytes, Address], object],
        on_message: Callable[[Peer, bytes], object],
        find_transport_keys: Callable[[bytes], Sequence[bytes]],
        limits: TransportLimits,
        *,
        create_ciphers: CipherFactory = derive_ciphers,
        get_wall_time: Callable[[], float] | None = None,
    ) -> None:
        self.transport_key = derive_transport_key(secret_key)
        self.sent_bytes = 0
        self.received_bytes = 0
        self.uplink_bytes_per_second = limits.uplink_bytes_per_second
        self._clock = clock
        self._sequence_offset_seconds = (get_wall_time or clock.time)() - clock.time()
        self._token_key = hmac.digest(secret_key, b"loom-mesh address token" + run_id, "sha256")
        self._send_datagram = send_datagram
        self._on_message = on_message
        self._on_over_quota_message: Callable[[Peer, bytes], None] = lambda peer, payload: None
        self._limits = limits
        self._counters: Counter[str] = Counter()
        self._sessions = SessionTable(
            lambda peer_key: create_ciphers(secret_key, peer_key, run_id),
            find_transport_keys,
            self.get_sequence_time,
        )
        self._meter = Meter(clock, limits)
        self.budget = TrafficBudget(limits.window_limit_bytes, self)
        self._pacer = Pacer(clock, limits, self._meter, self._send_fragment)
        self._repair_buffer = RepairBuffer(limits)
        self._reassembler = Reassembler(clock, limits, self._send_nack)
        self._deferred_messages: deque[OutboundMessage] = deque()  # They wait for the validation of their address.

    def send_message(
        self, peer: Peer, payload: bytes, priority: Priority, *, tag: Hashable = None, introduce: bool = False
    ) -> None:
        if len(payload) > self._limits.max_message_bytes:
            raise ValueError(
                f"payload of {len(payload)} bytes exceeds max_message_bytes={self._limits.max_message_bytes}"
            )
        find_session = self._sessions.open_session if peer.address else self._sessions.get_session
        session = find_session(peer.transport_key)
        if session is None or (address := peer.address or session.source_address) is None:
            self._counters["unroutable_messages"] += 1
            return
        message = self._create_message(session, address, Kind.MESSAGE, payload, priority, tag, introduce)
        if session.is_locally_initiated or self._sessions.is_registered(peer.transport_key):
            self._pacer.queue_message(message)
        else:
            self._queue_for_unregistered_peer(message)

    def cancel_messages(self, tag: Hashable) -> None:
        if self._deferred_messages:
            self._deferred_messages = deque(message for message in self._deferred_messages if message.tag != tag)
        self._pacer.cancel_messages(tag)

    def get_queued_bytes(self, lowest_priority: Priority) -> int:
        return self._pacer.get_queued_bytes(lowest_priority)

    def count_unsent_bytes(self) -> int:
        return self._pacer.get_queued_bytes(Priority.BACKGROUND)

    def get_inbound_progress(self, transport_key: bytes) -> int:
        session = self._sessions.get_session(transport_key)
        return session.inbound_progress_bytes if session else 0

    def get_jitter_seconds(self) -> float:
        return self._reassembler.get_jitter_seconds()

    def start_window(self) -> None:
        self._meter.start_window()
        self._pacer.send_due_datagrams()

    def set_renewal(self, window_seconds: float | None) -> None:
        self._meter.set_renewal(window_seconds or math.inf)
        self._pacer.send_due_datagrams()

    def get_window_index(self) -> int:
        return self._meter.get_window().index

    def get_window_bytes(self) -> int:
        window = self._meter.get_window()
        return max(window.used_bytes, window.bulk_bytes + window.reserved_bytes)

    def get_carried_bytes(self) -> int:
        return self._meter.get_window().carried_bytes

    def reserve_bytes(self, byte_count: int) -> None:
        self._meter.get_window().reserved_bytes = byte_count

    def set_over_quota_handler(self, handler: Callable[[Peer, bytes], None]) -> None:
        self._on_over_quota_message = handler

    def expect_bytes(self, transport_key: bytes, byte_count: int) -> None:
        if session := self._sessions.open_session(transport_key):
            fragment_count = wire.count_fragments(byte_count, self._limits.datagram_bytes, introduce=True)
            # The size of a message is estimated from one fragment, which may be one byte longer than the others.
            overhead_bytes = wire.IPV6_UDP_HEADER_BYTES + wire.compute_overhead_bytes(fragment_count, True) + 1
            self._meter.add_grant(session, byte_count + fragment_count * overhead_bytes)

    def get_sequence_time(self) -> float:
        return self._clock.time() + self._sequence_offset_seconds

    def get_statistics(self) -> dict[str, int]:
        """Return the event counters that are not zero, and the sizes of the endpoint's tables."""
        return {
            **self._counters,
            "queue_overflow_messages": self._pacer.overflow_count,
            "sessions": len(self._sessions),
            "partial_messages": len(self._reassembler),
            "unrequested_partial_bytes": self._reassembler.unrequested_bytes,
            "repair_buffer_bytes": self._repair_buffer.retained_bytes,
        }

    def close(self) -> None:
        """Drop all queued and partial messages, cancel their timers, and send nothing more."""
        self._pacer.close()
        self._reassembler.close()

    def receive_datagram(self, data: bytes, address: Address) -> None:
        byte_count = len(data) + wire.get_ip_header_bytes(address)
        decrypted = self._sessions.decrypt_datagram(data, address[0])
        if decrypted is None:
            self._counters["unauthenticated_bytes"] += byte_count
            return
        self.received_bytes += byte_count
        session, is_registered, plaintext = decrypted
        kind = data[0] & wire.KIND_MASK
        sequence, body = wire.decode_sequence(plaintext), plaintext[wire.SEQUENCE_BYTES :]
        if kind == Kind.RESYNC:
            # It is idempotent, and has to work when both sides' sequence numbers look like replays.
            session.advance_sequence(wire.decode_sequence(body))
        is_fragment = kind in (Kind.SHORT_FRAGMENT, Kind.LONG_FRAGMENT)
        payload = None
        try:
            fragment = wire.decode_fragment(kind, body) if is_fragment else None
            if fragment and (message := self._reassembler.get_message(session, sequence)):
                payload = self._add_fragment(message, fragment, byte_count)
            elif not session.accept_sequence(sequence, address):
                self._discard_duplicate(session, byte_count, is_fragment)
                if kind != Kind.RESYNC and not (fragment and fragment.fragment_index):
                    self._send_resync(session, address)
            else:
                session.reflection_credit_bytes = AMPLIFICATION_FACTOR * byte_count
                if fragment:
                    payload = self._receive_first_fragment(session, is_registered, sequence, fragment, byte_count)
                elif kind == Kind.MESSAGE:
                    payload = self._receive_whole_message(session, is_registered, body, byte_count)
                else:
                    self._receive_maintenance(session, is_registered, kind, body, address, byte_count)
        except wire.MalformedDatagramError:
            self._counters["malformed_bytes"] += byte_count
        if payload is not None and len(payload) <= self._limits.max_message_bytes:
            self._on_message(Peer(session.transport_key, address), payload)

    def _receive_whole_message(
        self, session: Session, is_registered: bool, payload: bytes, byte_count: int
    ) -> bytes | None:
        admission = self._meter.admit_message(session, is_registered, byte_count)
        if admission is Admission.REFUSED:
            self._counters["over_quota_messages"] += 1
            if not is_registered:
                self._on_over_quota_message(Peer(session.transport_key, session.source_address), payload)
            return None
        self._meter.charge_received(admission, byte_count)
        return payload

    def _receive_first_fragment(
        self, session: Session, is_registered: bool, sequence: int, fragment: wire.Fragment, byte_count: int
    ) -> bytes | None:
        if fragment.fragment_count * (len(fragment.data) - 1) > self._limits.max_message_bytes:
            raise wire.MalformedDatagramError(f"message exceeds max_message_bytes={self._limits.max_message_bytes}")
        admission = self._meter.admit_message(session, is_registered, fragment.fragment_count * byte_count)
        if admission is Admission.REFUSED:
            self._counters["over_quota_messages"] += 1
            return None
        message = self._reassembler.open_message(session, sequence, fragment, admission)
        return self._add_fragment(message, fragment, byte_count)

    def _add_fragment(self, message: PartialMessage, fragment: wire.Fragment, byte_count: int) -> bytes | None:
        if not message.is_missing(fragment):
            self._discard_duplicate(message.session, byte_count, is_fragment=True)
            return None
        self._meter.charge_received(message.admission, byte_count)
        return self._reassembler.add_fragment(message, fragment)

    def _discard_duplicate(self, session: Session, byte_count: int, is_fragment: bool) -> None:
        """A fragment that was only delayed arrives twice after a NACK. Unlike a replay, this node asked for it."""
        self._counters["discarded_bytes"] += byte_count
        if is_fragment and session.duplicate_allowance:
            session.duplicate_allowance -= 1
            self._meter.charge_received(Admission.UNREQUESTED, byte_count)

    def _receive_maintenance(
        self, session: Session, is_registered: bool, kind: int, body: bytes, address: Address, byte_count: int
    ) -> None:
        """Handle the transport's own datagrams. Beyond the peer's quota they still take effect but get no reply."""
        is_within_quota = self._meter.try_spend_quota(session, is_registered, byte_count)
        if is_within_quota:
            self._meter.charge_received(Admission.UNREQUESTED, byte_count)
        if kind == Kind.NACK:
            message = self._repair_buffer.get_message(session, wire.decode_sequence(body))
            if message is None:
                if is_within_quota:
                    self._send_maintenance(session, address, Kind.ABORT, body[: wire.SEQUENCE_BYTES])
            elif indices := select_repairs(message, wire.decode_nack(body)):
                message.repair_count += len(indices)
                self._counters["repaired_fragments"] += len(indices)
                self._pacer.queue_repairs(message, indices)
        elif kind == Kind.ABORT:
            if partial_message := self._reassembler.get_message(session, wire.decode_sequence(body)):
                self._reassembler.discard_message(partial_message)
        elif kind == Kind.CHALLENGE and is_within_quota:
            self._send_maintenance(session, address, Kind.RESPONSE, body[: wire.TOKEN_BYTES])
        elif kind == Kind.RESPONSE and hmac.compare_digest(body, self._compute_token(session, address)):
            session.validated_address = address
            for message in list(self._deferred_messages):
                if message.session is session and message.address == address:
                    self._deferred_messages.remove(message)
                    self._queue_for_unregistered_peer(message)

    def _queue_for_unregistered_peer(self, message: OutboundMessage) -> None:
        """Anyone can create a key and forge a source address, so a large reply waits for proof of the address."""
        session, byte_count = message.session, message.get_wire_bytes()
        if self._try_spend_reflection_credit(message, reserved_bytes=message.overhead_bytes + wire.TOKEN_BYTES):
            unregistered_allowance = self._meter.get_window().unregistered
            if message.priority != Priority.BACKGROUND and (
                message.fragment_count > 1 or not unregistered_allowance.try_spend(byte_count)
            ):
                message.priority = Priority.BACKGROUND
            self._pacer.queue_message(message)
            return
        deferred = self._deferred_messages
        deferred.append(message)
        while (
            len(deferred) > _MAX_DEFERRED_MESSAGES
            or sum(len(other.payload) for other in deferred) > self._limits.buffer_bytes
        ):
            deferred.popleft()
        self._send_maintenance(session, message.address, Kind.CHALLENGE, self._compute_token(session, message.address))

    def _try_spend_reflection_credit(self, message: OutboundMessage, reserved_bytes: int = 0) -> bool:
        session = message.session
        if message.address == session.validated_address:
            return True
        if message.get_wire_bytes() + reserved_bytes > session.reflection_credit_bytes or message.fragment_count > 1:
            return False
        session.reflection_credit_bytes -= message.get_wire_bytes()
        return True

    def _compute_token(self, session: Session, address: Address) -> bytes:
        subject = session.transport_key + f"{address[0]} {address[1]}".encode()
        return hmac.digest(self._token_key, subject, "sha256")[: wire.TOKEN_BYTES]

    def _send_resync(self, session: Session, address: Address) -> None:
        now = self._clock.time()
        if now >= session.next_resync_time:
            session.next_resync_time = now + _RESYNC_INTERVAL_SECONDS
            body = session.highest_sequence.to_bytes(wire.SEQUENCE_BYTES)
            self._send_maintenance(session, address, Kind.RESYNC, body)

    def _send_nack(self, message: PartialMessage, body: bytes) -> None:
        if address := message.session.source_address:
            nack = wire.decode_nack(body)
            allowance = message.session.duplicate_allowance + nack.tail_count + len(nack.lost_indices)
            message.session.duplicate_allowance = min(allowance, _MAX_DUPLICATE_ALLOWANCE)
            is_requested = message.admission is Admission.REQUESTED
            self._send_maintenance(message.session, address, Kind.NACK, body, is_requested)

    def _send_maintenance(
        self, session: Session, address: Address, kind: Kind, body: bytes, is_requested: bool = False
    ) -> None:
        message = self._create_message(session, address, kind, body, Priority.CONTROL, None, False)
        if not is_requested:
            may_address_peer = (
                kind is Kind.RESYNC  # It is about as small as the datagram that it answers.
                or session.is_locally_initiated
                or self._sessions.is_registered(session.transport_key)
                or self._try_spend_reflection_credit(message)
            )
            if not may_address_peer or not self._meter.get_window().maintenance.try_spend(message.get_wire_bytes()):
                return
        self._counters[f"sent_{kind.name.lower()}_datagrams"] += 1
        self._pacer.queue_message(message)

    def _create_message(
        self,
        session: Session,
        address: Address,
        kind: Kind,
        payload: bytes,
        priority: Priority,
        tag: Hashable,
        introduce: bool,
    ) -> OutboundMessage:
        count = wire.count_fragments(len(payload), self._limits.datagram_bytes, introduce)
        overhead_bytes = wire.get_ip_header_bytes(address) + wire.compute_overhead_bytes(count, introduce)
        return OutboundMessage(session, address, kind, payload, priority, tag, introduce, count, overhead_bytes)

    def _send_fragment(self, message: OutboundMessage, index: int, is_repair: bool) -> None:
        if index == 0 and not is_repair:
            message.sequence = message.session.allocate_sequence(self.get_sequence_time())
        if message.sequence is None:
            return
        kind, body = message.kind, message.payload
        if message.fragment_count > 1:
            kind, body = wire.encode_fragment(body, index, message.fragment_count, is_repair)
            self._repair_buffer.retain_message(message)
        header = wire.encode_header(kind, self.transport_key, message.introduce)
        plaintext = message.sequence.to_bytes(wire.SEQUENCE_BYTES) + body
        data = wire.encrypt_datagram(message.session.send_cipher, header, plaintext)
        self.sent_bytes += len(data) + wire.get_ip_header_bytes(message.address)
        self._send_datagram(data, message.address)
