"""Handles an endpoint's decrypted datagrams: replay checks, quotas, credit, reassembly and repairs."""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from typing import Protocol

from loom_mesh.network import bundles, wire
from loom_mesh.network.budget import TrafficAccount, TrafficBudget
from loom_mesh.network.congestion import CongestionController
from loom_mesh.network.connectivity import Connectivity
from loom_mesh.network.flow_control import FlowControl
from loom_mesh.network.interface import Address, Clock, Peer
from loom_mesh.network.limits import TransportLimits
from loom_mesh.network.meter import Admission, Meter
from loom_mesh.network.pacer import Pacer
from loom_mesh.network.path_messages import (
    AddressRecord,
    Challenge,
    DialRequest,
    Lookup,
    PathMessage,
    ProbeReply,
    decode_path_message,
)
from loom_mesh.network.paths import PathManager
from loom_mesh.network.reassembly import PartialMessage, Reassembler
from loom_mesh.network.repair import RepairBuffer, select_repairs
from loom_mesh.network.sessions import Session
from loom_mesh.network.wire import Kind

_DIAL_BYTES = 39  # Over IPv4.


class ReceiverHost(Protocol):
    """The endpoint, as `Receiver` uses it."""

    uplink_bytes_per_second: float
    on_over_quota_message: Callable[[Peer, bytes], None]

    def deliver_payload(self, session: Session, payload: bytes) -> None: ...

    def handle_replay(self, session: Session) -> None: ...

    def record_request(self, transport_key: bytes, account: TrafficAccount) -> None: ...

    def send_maintenance(self, session: Session, address: Address, kind: Kind, body: bytes) -> int: ...


@dataclass(eq=False)
class Receiver:
    _host: ReceiverHost
    _clock: Clock
    _limits: TransportLimits
    _budget: TrafficBudget
    _counters: Counter[str]
    _meter: Meter
    _flow_control: FlowControl
    _reassembler: Reassembler
    _repair_buffer: RepairBuffer
    _pacer: Pacer
    _congestion: CongestionController
    _paths: PathManager
    _connectivity: Connectivity

    def receive_plaintext(
        self, session: Session, is_registered: bool, data: bytes, address: Address, plaintext: bytes
    ) -> None:
        kind, byte_count = data[0] & wire.KIND_MASK, wire.count_ip_bytes(data, address)
        sequence, body = wire.decode_sequence(plaintext), plaintext[wire.SEQUENCE_BYTES :]
        closed_account, body = wire.split_revocation(data[0], body)
        self._flow_control.begin_datagram(session, byte_count)
        is_fragment = kind in (Kind.SHORT_FRAGMENT, Kind.LONG_FRAGMENT)
        payload, is_probe, previous_progress_bytes = None, False, session.inbound_progress_bytes
        try:
            fragment = wire.decode_fragment(kind, body) if is_fragment else None
            if fragment and (message := self._reassembler.get_message(session, sequence)):
                if message.is_missing(fragment):
                    self._paths.record_arrival(session, address, len(data), is_newest=False)
                payload = self._add_fragment(message, fragment, byte_count)
            elif not session.accept_sequence(sequence):
                self._discard_duplicate(session, is_fragment, byte_count)
                if not is_fragment:
                    self._host.handle_replay(session)
            else:
                self._paths.record_arrival(session, address, len(data), sequence == session.highest_sequence)
                if sequence == session.highest_sequence and wire.is_short_datagram(kind, len(body)):
                    self._handle_credit(session, closed_account)
                if fragment:
                    payload = self._receive_first_fragment(session, is_registered, sequence, fragment, byte_count)
                elif kind == Kind.MESSAGE:
                    payload = self._receive_whole_message(session, is_registered, body, byte_count)
                    is_probe = payload is not None and bool(data[0] & wire.REPORT_FLAG)
                else:
                    self._receive_maintenance(session, is_registered, kind, body, address, byte_count)
            if fragment and not fragment.is_repair:
                session.received_fragment_count += 1
                if data[0] & wire.REPORT_FLAG and session.inbound_progress_bytes > previous_progress_bytes:
                    self._send_report(session, address, sequence, fragment)  # A dropped fragment gets none.
        except wire.MalformedDatagramError:
            self._counters["malformed_bytes"] += byte_count
            self._budget.exclude_dropped(byte_count)
        self._paths.release_messages(session)
        if payload is not None and len(payload) <= self._limits.max_message_bytes:
            for item in bundles.split_payload(payload):
                self._host.deliver_payload(session, item)
        if is_probe:
            self._answer_probe(session, address)
        self._flow_control.end_datagram()

    def _answer_probe(self, session: Session, address: Address) -> None:
        """It has the limits of a Challenge. Its reply follows what the message has caused, such as a relay's copies."""
        self._host.record_request(session.transport_key, TrafficAccount.TRANSPORT)
        if self._meter.try_count_path_request(session, ProbeReply()):
            self._paths.handle_probe(session, address)

    def _handle_credit(self, session: Session, closed_account: int | None) -> None:
        self._flow_control.handle_credit(session, closed_account)
        if revocation := session.revocation:
            self._pacer.cancel_revoked_messages(session, revocation.account)

    def _discard_duplicate(self, session: Session, is_fragment: bool, byte_count: int) -> None:
        """The budget counts only the duplicates that this node's own NACKs can have caused."""
        self._counters["discarded_bytes"] += byte_count
        if is_fragment and session.expected_duplicate_count:
            session.expected_duplicate_count -= 1
        else:
            self._budget.exclude_dropped(byte_count)

    def _refuse_message(self, session: Session, is_registered: bool, byte_count: int) -> None:
        self._counters["over_quota_messages"] += 1
        self._meter.record_refusal(session, is_registered, byte_count)

    def _send_report(self, session: Session, address: Address, sequence: int, fragment: wire.Fragment) -> None:
        if session.try_record_report(sequence, fragment.fragment_index):
            fragment_id = wire.compute_fragment_id(sequence, fragment.fragment_index)
            report = wire.Report(fragment_id, session.received_fragment_count, self._clock.time())
            self._host.send_maintenance(session, address, Kind.REPORT, wire.encode_report(report))

    def _receive_whole_message(
        self, session: Session, is_registered: bool, payload: bytes, byte_count: int
    ) -> bytes | None:
        admission = self._meter.admit_message(session, is_registered, byte_count)
        if admission is Admission.REFUSED:
            self._refuse_message(session, is_registered, byte_count)
            if not is_registered:
                self._host.on_over_quota_message(Peer(session.transport_key), payload)
            return None
        return payload

    def _receive_first_fragment(
        self, session: Session, is_registered: bool, sequence: int, fragment: wire.Fragment, byte_count: int
    ) -> bytes | None:
        if fragment.fragment_count * (len(fragment.data) - 1) > self._limits.max_message_bytes:
            raise wire.MalformedDatagramError(f"message exceeds max_message_bytes={self._limits.max_message_bytes}")
        admission = self._meter.admit_message(session, is_registered, fragment.fragment_count * byte_count)
        if admission is Admission.REFUSED:
            self._refuse_message(session, is_registered, byte_count)
            return None
        message = self._reassembler.open_message(session, sequence, fragment, admission)
        return self._add_fragment(message, fragment, byte_count)

    def _add_fragment(self, message: PartialMessage, fragment: wire.Fragment, byte_count: int) -> bytes | None:
        if not message.is_missing(fragment):
            self._discard_duplicate(message.session, True, byte_count)
            return None
        return self._reassembler.add_fragment(message, fragment)

    def _receive_maintenance(
        self, session: Session, is_registered: bool, kind: int, body: bytes, address: Address, byte_count: int
    ) -> None:
        """Handle the transport's own datagrams. Beyond the peer's quota they still take effect but get no reply."""
        is_within_quota = self._meter.try_spend_quota(session, is_registered, byte_count)
        if not is_within_quota:
            self._meter.record_refusal(session, is_registered, byte_count)
        if kind == Kind.NACK:
            message = self._repair_buffer.get_message(session, wire.decode_sequence(body))
            if message is None:
                if is_within_quota:
                    self._host.send_maintenance(session, address, Kind.ABORT, body[: wire.SEQUENCE_BYTES])
            elif (indices := select_repairs(message, wire.decode_nack(body))) and self._budget.try_spend(
                TrafficAccount.TRANSPORT, sum(map(message.get_datagram_bytes, indices))
            ):
                message.repair_count += len(indices)
                self._counters["repaired_fragments"] += len(indices)
                self._pacer.queue_repairs(message, indices)
        elif kind == Kind.ABORT:
            if partial_message := self._reassembler.get_message(session, wire.decode_sequence(body)):
                self._reassembler.discard_message(partial_message)
        elif kind == Kind.REPORT and session.flow:
            self._congestion.record_report(session.flow, wire.decode_report(body), self._clock.time())
            self._host.uplink_bytes_per_second = self._congestion.mean_rate
        elif kind == Kind.PATH and is_within_quota:
            match path_message := decode_path_message(body):
                case Lookup() | DialRequest() | AddressRecord() | Challenge():
                    session.is_lookup_sessionless = False
                    self._host.record_request(session.transport_key, TrafficAccount.TRANSPORT)
                    if not self.admit_path_request(session, is_registered, path_message):
                        return
            self._connectivity.handle_message(session, is_registered, address, path_message)

    def admit_path_request(self, session: Session, is_registered: bool, request: PathMessage) -> bool:
        if isinstance(request, DialRequest) and not is_registered:
            # Dial-backs bypass `queue_message`, which charges the other replies. Up to two go to the source's host.
            byte_count = (2 + len(request.addresses)) * _DIAL_BYTES
            if not self._meter.try_spend_unregistered_quota(byte_count):
                return False
        return self._meter.try_count_path_request(session, request)
