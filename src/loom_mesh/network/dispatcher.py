"""Authenticates each inbound datagram by its type, counts its bytes, and passes it to the component for that type."""

from collections import Counter
from dataclasses import dataclass
from typing import Protocol

from loom_mesh.network import lookup_datagrams, wire
from loom_mesh.network.budget import TrafficBudget
from loom_mesh.network.connectivity import Connectivity
from loom_mesh.network.handshakes import Handshaker
from loom_mesh.network.hole_punching import handle_lookup_reply
from loom_mesh.network.interface import Address
from loom_mesh.network.meter import Meter
from loom_mesh.network.path_messages import LookupReply
from loom_mesh.network.paths import AMPLIFICATION_FACTOR, PathManager
from loom_mesh.network.receiver import Receiver


class DispatcherHost(Protocol):
    """The endpoint, as `Dispatcher` uses it."""

    budget: TrafficBudget
    received_bytes: int


@dataclass(eq=False)
class Dispatcher:
    _host: DispatcherHost
    _counters: Counter[str]
    _meter: Meter
    _paths: PathManager
    _connectivity: Connectivity
    _handshaker: Handshaker
    _receiver: Receiver

    def dispatch_datagram(self, data: bytes, address: Address) -> None:
        byte_count = wire.count_ip_bytes(data, address)
        if wire.is_handshake(data):
            if self._handshaker.handle_datagram(data, address):
                self._host.received_bytes += byte_count
            else:
                self._counters["unauthenticated_bytes"] += byte_count
        elif data.startswith(lookup_datagrams.MARKER):
            self._receive_lookup_datagram(data, address, byte_count)
        elif not wire.is_encrypted(data):
            self._receive_plain_datagram(data, address, byte_count)
        elif decrypted := self._paths.sessions.decrypt_datagram(data):
            self._host.received_bytes += byte_count
            session, keys, is_registered, plaintext = decrypted
            if is_new := not keys.is_confirmed:
                self._handshaker.adopt_keys(session, keys, address)
            self._receiver.receive_plaintext(session, is_registered, data, address, plaintext)
            if is_new:
                self._handshaker.flush_messages(session, address)
        else:
            self._counters["unauthenticated_bytes"] += byte_count
            self._host.budget.record_undecryptable(byte_count)
            self._handshaker.send_reset(data, address)

    def _receive_lookup_datagram(self, data: bytes, address: Address, byte_count: int) -> None:
        if (decoded := lookup_datagrams.decode_lookup(self._paths.sessions, data)) is None:
            self._counters["unauthenticated_bytes"] += byte_count
            return
        self._host.received_bytes += byte_count
        session, message = decoded
        is_registered = self._paths.sessions.is_registered(session.transport_key)
        if not self._meter.try_spend_quota(session, is_registered, byte_count):
            self._host.budget.exclude_dropped(byte_count)
        elif isinstance(message, LookupReply):
            session.path.unanswered_count = 0
            handle_lookup_reply(self._paths, session, message)
        elif self._receiver.admit_path_request(session, is_registered, message):
            session.is_lookup_sessionless, session.path.credit_bytes = True, AMPLIFICATION_FACTOR * byte_count
            self._connectivity.handle_message(session, is_registered, address, message)

    def _receive_plain_datagram(self, data: bytes, address: Address, byte_count: int) -> None:
        if session := self._connectivity.keepalives.handle_datagram(data, address):
            self._host.received_bytes += byte_count
            self._meter.count_keepalive(session, byte_count)
        elif self._connectivity.tester.handle_dial(data, address):
            self._host.received_bytes += byte_count
        else:
            self._counters["unauthenticated_bytes"] += byte_count
