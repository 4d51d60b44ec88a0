"""The `Transport` of real sockets and of the simulator: datagrams and time in, datagrams and messages out.

There is no acknowledgement. The endpoint does no I/O. It is not
thread-safe. docs/transport.md gives the rules and their limits.
"""

import math
from collections import Counter
from collections.abc import Callable, Hashable, Iterable, Mapping, Sequence

import msgspec

from loom_mesh.chain.reachability import Reachability
from loom_mesh.network import lookup_datagrams, wire
from loom_mesh.network.address_book import AddressBook
from loom_mesh.network.budget import TrafficAccount, TrafficBudget
from loom_mesh.network.cipher import CipherSuite
from loom_mesh.network.congestion import CongestionController
from loom_mesh.network.connectivity import Connectivity
from loom_mesh.network.dispatcher import Dispatcher
from loom_mesh.network.flow_control import FlowControl
from loom_mesh.network.handshakes import Handshaker
from loom_mesh.network.interface import Address, Clock, DatagramSocket, NetworkStatus, Peer, Priority
from loom_mesh.network.introductions import Introductions
from loom_mesh.network.key_exchange import Initiation
from loom_mesh.network.limits import TransportLimits
from loom_mesh.network.lookups import MAX_SESSIONLESS_ATTEMPTS
from loom_mesh.network.meter import Admission, Meter
from loom_mesh.network.pacer import OutboundMessage, Pacer
from loom_mesh.network.path_messages import (
    AddressRecord,
    Confirmation,
    DialRequest,
    Grant,
    Lookup,
    LookupReply,
    PathMessage,
    ProbeReply,
    Response,
)
from loom_mesh.network.paths import PathManager
from loom_mesh.network.reassembly import PartialMessage, Reassembler
from loom_mesh.network.receiver import Receiver
from loom_mesh.network.relay import MessageRelay
from loom_mesh.network.repair import RepairBuffer
from loom_mesh.network.sessions import Session, SessionTable
from loom_mesh.network.wire import Kind

_MAX_EXPECTED_DUPLICATES = 64
_MAX_KEEPALIVE_BYTES = 1
_MAX_PATH_QUEUE_SECONDS = 5.4


class Endpoint:
    """`wall_time` numbers this node's address records."""

    def __init__(
        self,
        clock: Clock,
        address_book: AddressBook,
        socket: DatagramSocket,
        on_message: Callable[[Peer, bytes], object],
        find_transport_keys: Callable[[bytes], Sequence[bytes]],
        limits: TransportLimits,
        *,
        suite: CipherSuite | None = None,
        wall_time: float,
    ) -> None:
        self.address_book, self.transport_key = address_book, address_book.key.transport_key
        self.sent_bytes = 0
        self.received_bytes = 0
        self.uplink_bytes_per_second = limits.uplink_bytes_per_second
        self._congestion = CongestionController(limits)
        self._clock = clock
        self._wall_offset_seconds = wall_time - clock.time()
        self._socket = socket
        self._on_message = on_message
        self.on_over_quota_message: Callable[[Peer, bytes], None] = lambda peer, payload: None
        self._on_replay: Callable[[Peer], None] = lambda _: None
        self._on_peer_restart: Callable[[Peer], None] = lambda peer: None
        self._limits = limits
        self._counters: Counter[str] = Counter()
        self._sessions = SessionTable(
            clock, suite or CipherSuite(), address_book.key.transport_secret, address_book.run_id, find_transport_keys
        )
        self._introductions = Introductions(clock, self._sessions, self.transport_key)
        self.budget = TrafficBudget(limits.window_limit_bytes, self)
        self._meter = Meter(clock, limits, self.budget)
        self._flow_control = FlowControl(clock, self.budget, limits.window_seconds, self._send_grant)
        self._pacer = Pacer(clock, limits, self._congestion.uplink, self._send_fragment)
        self._repair_buffer = RepairBuffer(limits)
        self._reassembler = Reassembler(clock, limits, self._send_nack)
        self._paths = PathManager(clock, limits, address_book, self._sessions, self)
        self._connectivity = Connectivity(self._paths, limits)
        self._handshaker = Handshaker(self._paths, limits, self, self._connectivity.tester.record_contact)
        self._relay = MessageRelay(self._paths, self._handshaker, limits.datagram_bytes, self._has_short_queue)
        self._receiver = Receiver(
            self,
            clock,
            limits,
            self.budget,
            self._counters,
            self._meter,
            self._flow_control,
            self._reassembler,
            self._repair_buffer,
            self._pacer,
            self._congestion,
            self._paths,
            self._connectivity,
        )
        self._dispatcher = Dispatcher(
            self, self._counters, self._meter, self._paths, self._connectivity, self._handshaker, self._receiver
        )

    def start(self, advertised_address: Address | None, is_outbound_only: bool) -> None:
        """Start to test this node's reachability and to publish its address record."""
        self._connectivity.tester.is_outbound_only = is_outbound_only
        self.set_advertised_address(advertised_address)
        self._connectivity.run_maintenance()

    def set_advertised_address(self, address: Address | None) -> None:
        if address != self._connectivity.tester.advertised_address:
            self._connectivity.tester.advertised_address = address
            self._connectivity.tester.request_test()

    def send_message(
        self,
        peer: Peer,
        payload: bytes,
        priority: Priority,
        *,
        tag: Hashable = None,
        introduce: bool = False,
        account: TrafficAccount = TrafficAccount.FINALITY,
    ) -> None:
        if len(payload) > self._limits.max_message_bytes:
            raise ValueError(
                f"payload of {len(payload)} bytes exceeds max_message_bytes={self._limits.max_message_bytes}"
            )
        if (session := self._sessions.open_session(peer.transport_key)) is None:
            return
        session.is_key_unknown |= introduce
        message = OutboundMessage(session, Kind.MESSAGE, payload, priority, tag)
        if not self._flow_control.is_requester(session):
            message.account = account
        if self.budget.is_overdue and self._needs_opening(peer.transport_key):
            self.budget.record_opening()
        if self._relay.try_send_message(message):
            return
        if introduction := self._introductions.create_message(session):
            self._paths.submit_message(introduction)
        self._paths.submit_message(message)

    def is_throttled(self, transport_key: bytes, account: TrafficAccount) -> bool:
        is_unfunded = not self.budget.can_open_path(account) and self._needs_opening(transport_key)
        return is_unfunded or self.is_revoked(transport_key, account)

    def is_revoked(self, transport_key: bytes, account: TrafficAccount) -> bool:
        session = self._sessions.get_session(transport_key)
        return session is not None and not self._flow_control.has_credit(session, account)

    def _needs_opening(self, transport_key: bytes) -> bool:
        """Return whether a message would start a handshake or a lookup. Declared peers are opened anyway."""
        session = self._sessions.get_session(transport_key)
        if session and (
            self._paths.has_waiting_messages(session) or (session.keys and self._paths.find_address(session))
        ):
            return False
        return transport_key not in self._meter.neighbor_keys and not self.has_relay(transport_key)

    def record_request(self, transport_key: bytes, account: TrafficAccount) -> None:
        has_backlog = self.get_queued_bytes(Priority.BACKGROUND) > self.get_queued_bytes(Priority.CONTROL)
        if has_backlog and not self.budget.get_available_bytes(TrafficAccount.CONSENSUS):
            self._pacer.drop_messages(Priority.URGENT)  # They were charged before the window filled.
        if session := self._sessions.get_session(transport_key):
            self._flow_control.record_message(session, account)

    def set_neighbors(
        self, current_keys: Iterable[bytes], upcoming_seconds: Mapping[bytes, float] | None = None
    ) -> None:
        keys = list(current_keys)
        self._meter.neighbor_keys = set(keys)
        self._connectivity.neighbors.set_peers(keys, upcoming_seconds or {})

    def set_stalled(self, is_stalled: bool) -> None:
        self._paths.is_stalled = is_stalled

    def handle_clock_jump(self, seconds: float) -> None:
        self._sessions.skip_sequences(seconds)

    def is_connected(self, transport_key: bytes) -> bool:
        session = self._sessions.get_session(transport_key)
        return bool(
            self._paths.find_address(session) if session else self.address_book.list_public_addresses(transport_key)
        )

    def has_relay(self, transport_key: bytes) -> bool:
        return self._relay.find_relay(transport_key) is not None

    def offer_relay(self) -> None:
        self._relay.send_offers()

    def find_contact_address(self, transport_key: bytes) -> Address | None:
        """Return a public node's address. A node that it has contacted first may never fetch its record."""
        session = self._sessions.get_session(transport_key)
        has_record = transport_key in self.address_book.records
        if session and not has_record and session.path.address in session.path.validated_addresses:
            return session.path.address
        return next(iter(self.address_book.list_public_addresses(transport_key)), None)

    def get_silent_seconds(self, transport_key: bytes) -> float:
        session = self._sessions.get_session(transport_key)
        return self._clock.time() - session.path.receive_time if session else math.inf

    def set_account_in_doubt(self, is_in_doubt: bool) -> None:
        self._introductions.is_account_in_doubt = is_in_doubt

    def set_introduction(self, payload: bytes) -> None:
        self._introductions.payload = payload

    def send_introduction(self, transport_key: bytes) -> None:
        byte_count = wire.compute_wire_bytes(len(self._introductions.payload), self._limits.datagram_bytes)
        if self.budget.try_spend(TrafficAccount.POLLING, byte_count):
            self.send_message(Peer(transport_key), self._introductions.payload, Priority.CONTROL, introduce=True)

    def get_reachability(self) -> Reachability | None:
        return record.reachability if (record := self.address_book.own_record) else None

    def get_network_status(self) -> NetworkStatus:
        return self._connectivity.get_status(self.uplink_bytes_per_second)

    def list_contacts(self) -> list[bytes]:
        return self.address_book.list_contacts()

    def cancel_messages(self, tag: Hashable) -> None:
        self._paths.cancel_messages(tag)
        self._pacer.cancel_messages(tag)

    def get_queued_bytes(self, lowest_priority: Priority) -> int:
        return self._pacer.get_queued_bytes(lowest_priority)

    def count_unsent_bytes(self) -> int:
        return self._pacer.get_queued_bytes(Priority.BACKGROUND) + self._paths.waiting_bytes

    def get_inbound_progress(self, transport_key: bytes) -> int:
        session = self._sessions.get_session(transport_key)
        return session.inbound_progress_bytes if session else 0

    def has_partial_message(self, transport_key: bytes) -> bool:
        session = self._sessions.get_session(transport_key)
        return session is not None and self._reassembler.has_message(session)

    def get_jitter_seconds(self) -> float:
        return self._reassembler.get_jitter_seconds()

    def set_over_quota_handler(self, handler: Callable[[Peer, bytes], None]) -> None:
        self.on_over_quota_message = handler

    def set_restart_handler(self, handler: Callable[[Peer], None]) -> None:
        self._on_peer_restart = handler

    def set_replay_handler(self, handler: Callable[[Peer], None]) -> None:
        self._on_replay = handler

    def expect_bytes(self, transport_key: bytes, byte_count: int) -> None:
        if session := self._sessions.open_session(transport_key):
            fragment_count = wire.count_fragments(byte_count, self._limits.datagram_bytes)
            # The size of a message is estimated from one fragment, which may be one byte longer than the others.
            overhead_bytes = wire.IPV6_UDP_HEADER_BYTES + wire.compute_overhead_bytes(fragment_count) + 1
            self._meter.add_grant(session, byte_count + fragment_count * overhead_bytes)
            self._flow_control.expect_part(session, byte_count)

    def get_wall_time(self) -> float:
        return self._clock.time() + self._wall_offset_seconds

    def get_statistics(self) -> dict[str, int]:
        """Return the event counters that are not zero, and the sizes of the endpoint's tables."""
        return {
            **self._counters,
            **self._pacer.get_wait_statistics(),
            "queue_overflow_messages": self._pacer.overflow_count,
            "unroutable_messages": self._paths.dropped_count,
            "sessions": len(self._sessions),
            "partial_messages": len(self._reassembler),
            "unrequested_partial_bytes": self._reassembler.unrequested_bytes,
            "repair_buffer_bytes": self._repair_buffer.retained_bytes,
        }

    def close(self) -> None:
        """Drop all queued and partial messages, cancel their timers, and send nothing more."""
        self._pacer.close()
        self._reassembler.close()
        self._connectivity.close()

    def receive_datagram(self, data: bytes, address: Address) -> None:
        self._dispatcher.dispatch_datagram(data, address)

    def deliver_payload(self, session: Session, payload: bytes) -> None:
        if not self._relay.is_envelope(payload):
            self._on_message(Peer(session.transport_key), payload)
        elif relayed := self._relay.handle_envelope(session, payload):
            self._on_message(Peer(relayed[0]), relayed[1])

    def handle_replay(self, session: Session) -> None:
        self._on_replay(Peer(session.transport_key))

    def _is_sessionless(self, session: Session, message: Lookup | LookupReply) -> bool:
        """A lookup takes a handshake if earlier ones have failed, or its receiver needs this node's ticket."""
        if lookup_datagrams.has_private_address(message):
            return False
        if isinstance(message, LookupReply):
            return session.is_lookup_sessionless
        target = self._sessions.get_session(session.path.pending_lookups.get(message.prefix, b""))
        has_failed = target is not None and target.path.attempt_count > MAX_SESSIONLESS_ATTEMPTS
        return not (session.keys or has_failed) and self.get_introduction(session) is None

    def _has_short_queue(self) -> bool:
        return self.get_queued_bytes(Priority.CONTROL) <= _MAX_PATH_QUEUE_SECONDS * self.uplink_bytes_per_second

    # HandshakeHost

    def send_handshake(self, session: Session, address: Address | None, data: bytes, is_funded: bool) -> bool:
        if address is None:
            return self._relay.send_datagram(session, data)
        if not (is_funded or self._has_short_queue()):
            return False
        account = None if is_funded else TrafficAccount.TRANSPORT
        return self.send_maintenance(session, address, Kind.HANDSHAKE, data, account) > 0

    def get_introduction(self, session: Session) -> bytes | None:
        return self._introductions.payload if session.is_key_unknown or self._introductions.is_needed(session) else None

    def admit_initiation(self, initiation: Initiation, byte_count: int) -> bool:
        """A ticket registers a newcomer even if a flood of new keys has spent their shared quota."""
        session = initiation.session
        if initiation.ticket and not self._sessions.is_registered(session.transport_key):
            self.on_over_quota_message(Peer(session.transport_key), initiation.ticket)
        is_known = session.is_locally_initiated or self._sessions.is_registered(session.transport_key)
        return self._meter.try_spend_quota(session, is_known, byte_count)

    def handle_peer_restart(self, session: Session) -> None:
        session.introduction_time, session.revocation = -math.inf, None
        self._clock.call_later(0, lambda: self._on_peer_restart(Peer(session.transport_key)))

    def submit_message(self, message: OutboundMessage) -> None:
        if not self._relay.try_send_message(message):
            self._paths.submit_message(message)

    # PathSender

    def queue_message(self, message: OutboundMessage) -> None:
        session = message.session
        is_known = session.is_locally_initiated or self._sessions.is_registered(session.transport_key)
        if not is_known and message.priority != Priority.BACKGROUND:
            is_short = message.fragment_count == 1
            if not (is_short and self._meter.try_spend_unregistered_quota(message.get_wire_bytes())):
                message.priority = Priority.BACKGROUND
        if message.priority <= Priority.CONTROL and wire.is_short_datagram(message.kind, len(message.payload)):
            self._flow_control.record_reply(session)
        self._pacer.queue_message(message)

    def send_path_message(
        self, session: Session, address: Address, message: PathMessage, max_bytes: float = math.inf
    ) -> int:
        if isinstance(message, Lookup | LookupReply) and self._is_sessionless(session, message):
            data = lookup_datagrams.encode_lookup(session, message, self.get_wall_time())
            max_bytes = max_bytes if self._has_short_queue() else 0
            return self.send_maintenance(session, address, Kind.HANDSHAKE, data, TrafficAccount.TRANSPORT, max_bytes)
        if self._handshaker.needs_handshake(session, message):
            return self._handshaker.defer_message(session, address, message, max_bytes)
        if not self._has_short_queue() and not isinstance(message, Grant | Confirmation):
            return 0  # The peer would have asked another node by the time that this arrived.
        is_request = isinstance(message, Lookup | DialRequest | AddressRecord)
        if is_request and not self._flow_control.has_credit(session, TrafficAccount.TRANSPORT):
            return 0
        if isinstance(message, Lookup) and (introduction := self._introductions.create_message(session)):
            self._paths.submit_message(introduction)
        body = msgspec.msgpack.encode(message)
        account = TrafficAccount.FINALITY if isinstance(message, Grant) else TrafficAccount.TRANSPORT
        if isinstance(message, Response | ProbeReply) and self._flow_control.is_notice_due(session):
            account = TrafficAccount.FINALITY  # After silence, the peer would try to open the path again.
        is_prepaid = isinstance(message, Confirmation)
        byte_count = self.send_maintenance(
            session, address, Kind.PATH, body, None if is_prepaid else account, max_bytes
        )
        self._counters[f"sent_{type(message).__name__.lower()}_bytes"] += byte_count
        return byte_count

    def send_datagram(self, data: bytes, address: Address) -> None:
        if self._try_charge_plain_datagram(data, address):
            self._socket.send_datagram(data, address)

    def send_opener(self, address: Address, hop_limit: int) -> None:
        if self._try_charge_plain_datagram(b"", address):
            self._socket.send_opener(address, hop_limit)

    def send_from_other_port(self, data: bytes, address: Address) -> None:
        if self._try_charge_plain_datagram(data, address):
            self._socket.send_from_other_port(data, address)

    def list_local_addresses(self) -> list[Address]:
        return self._socket.list_local_addresses()

    def _try_charge_plain_datagram(self, data: bytes, address: Address) -> bool:
        """These datagrams have no header and are too small to need pacing."""
        byte_count = wire.count_ip_bytes(data, address)
        is_charged = self.budget.try_spend(TrafficAccount.TRANSPORT, byte_count)
        is_charged = is_charged or (len(data) <= _MAX_KEEPALIVE_BYTES and self.budget.try_spend_slack(byte_count))
        self.sent_bytes += is_charged * byte_count
        self._counters["sent_plain_datagrams"] += is_charged
        return is_charged

    def _send_grant(self, session: Session) -> None:
        if session.path.address:
            self._paths.send_reply(session, session.path.address, Grant())

    def _send_nack(self, message: PartialMessage, body: bytes) -> None:
        if address := message.session.path.address:
            account = None if message.admission is Admission.REQUESTED else TrafficAccount.TRANSPORT
            if self.send_maintenance(message.session, address, Kind.NACK, body, account):
                nack = wire.decode_nack(body)
                count = message.session.expected_duplicate_count + nack.tail_count + len(nack.lost_indices)
                message.session.expected_duplicate_count = min(count, _MAX_EXPECTED_DUPLICATES)

    def send_maintenance(
        self,
        session: Session,
        address: Address,
        kind: Kind,
        body: bytes,
        account: TrafficAccount | None = TrafficAccount.TRANSPORT,
        max_bytes: float = math.inf,
    ) -> int:
        """Return the IP bytes that were queued. Without `account`, they are paid for already."""
        is_urgent = account is TrafficAccount.FINALITY or (kind is Kind.HANDSHAKE and account is None)  # Votes wait.
        priority = Priority.LIVENESS if is_urgent else Priority.CONTROL
        message = OutboundMessage(session, kind, body, priority, None)
        message.set_route(address, self._limits.datagram_bytes)
        if message.get_wire_bytes() > max_bytes:
            return 0
        byte_count = message.get_wire_bytes() + (kind is Kind.PATH)  # It may carry a revocation.
        if account is TrafficAccount.FINALITY:
            if not self.budget.try_spend_slack(byte_count):
                return 0
        elif account and not self.budget.try_spend(account, byte_count):
            return 0
        if kind is Kind.PATH:
            self._flow_control.record_reply(session)
        self._counters[f"sent_{kind.name.lower()}_datagrams"] += 1
        self._pacer.queue_message(message)
        return message.get_wire_bytes()

    def _send_fragment(self, message: OutboundMessage, index: int, is_repair: bool) -> None:
        if message.kind is Kind.HANDSHAKE:
            self._transmit_datagram(message, message.payload)
            return
        is_first = index == 0 and not is_repair
        if is_first:
            message.sequence = message.session.allocate_sequence()
        if message.sequence is None or (keys := message.session.keys) is None:
            return
        kind: Kind
        has_revocation = False
        kind, body, session = message.kind, message.payload, message.session
        requests_report = self._paths.try_start_probe(message)
        if message.fragment_count > 1:
            kind, body = wire.encode_fragment(body, index, message.fragment_count, is_repair)
            self._repair_buffer.retain_message(message)
            if self._congestion.is_enabled and not is_repair:
                session.flow = session.flow or self._congestion.create_flow()
                fragment_id, remaining_count = (
                    wire.compute_fragment_id(message.sequence, index),
                    message.fragment_count - index - 1,
                )
                requests_report = self._congestion.record_fragment(
                    session.flow, fragment_id, remaining_count, self._clock.time()
                )
        elif wire.is_short_datagram(kind, len(body)) and (account := self._flow_control.announce_credit(session)):
            body, has_revocation = bytes([account]) + body, True
        header = wire.encode_header(kind, self.transport_key, requests_report, has_revocation)
        plaintext = message.sequence.to_bytes(wire.SEQUENCE_BYTES) + body
        data = wire.encrypt_datagram(keys.send_cipher, header, plaintext)
        path = message.session.path
        if message.kind is Kind.MESSAGE and path.address and path.address in path.validated_addresses:
            message.address = path.address  # The peer may have moved while the message was queued.
        self._transmit_datagram(message, data)
        if is_first:
            self._handshaker.record_departure(message, message.address)

    def _transmit_datagram(self, message: OutboundMessage, data: bytes) -> None:
        self.sent_bytes += wire.count_ip_bytes(data, message.address)
        self._socket.send_datagram(data, message.address)
        self._paths.record_departure(message, len(data))
