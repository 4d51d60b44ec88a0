"""Endpoints joined by an in-memory network in virtual time."""

import hashlib
import heapq
import itertools
import math
from dataclasses import replace
from typing import NamedTuple

import pytest

from loom_mesh.chain.reachability import PUBLIC, PeerEntry, PeerTable
from loom_mesh.crypto.keys import NodeKey
from loom_mesh.network.address_book import AddressBook
from loom_mesh.network.endpoint import Endpoint
from loom_mesh.network.interface import Peer
from loom_mesh.network.limits import TransportLimits
from loom_mesh.testbed.emulation.routing import Addressing, RoutingTable
from loom_mesh.testbed.simulator.modelled_crypto import LinearScheme

PORT = 7000
DEFAULT_LIMITS = TransportLimits(
    uplink_bytes_per_second=1925,
    datagram_bytes=700,
    max_message_bytes=40_000,
    window_limit_bytes=80_000,
    window_seconds=60,
    peer_quota_bytes=4000,
)


class VirtualTimer:
    def __init__(self, callback):
        self.callback = callback

    def cancel(self):
        self.callback = None


class VirtualClock:
    def __init__(self):
        self.now = 0.0
        self.tick_seconds = None
        self._events = []
        self._counter = itertools.count()

    def time(self):
        return self.now

    def call_later(self, delay, callback):
        due_time = self.now + delay
        if self.tick_seconds:
            due_time = math.ceil(due_time / self.tick_seconds) * self.tick_seconds
        timer = VirtualTimer(callback)
        heapq.heappush(self._events, (due_time, next(self._counter), timer))
        return timer

    def advance_time(self, seconds):
        end_time = self.now + seconds
        while self._events and self._events[0][0] <= end_time:
            self.now, _, timer = heapq.heappop(self._events)
            if timer.callback:
                timer.callback()
        self.now = end_time

    def count_timers(self):
        return sum(timer.callback is not None for _, _, timer in self._events)


class Packet(NamedTuple):
    time: float
    source: tuple
    destination: tuple
    data: bytes


def exchange_keys(sender, receiver):
    """Complete a handshake outside the network. It validates no address, and `receiver` does not count it."""
    initiator, responder = sender.endpoint._handshaker, receiver.endpoint._handshaker
    session = sender.endpoint._sessions.open_session(receiver.key)
    data = initiator._key_exchange.create_initiation(session, None, True, b"")
    if initiation := responder._key_exchange.read_initiation(data, sender.address[0]):
        response = responder._key_exchange.create_response(initiation, None)
        initiator.adopt_keys(session, initiator._key_exchange.read_response(response)[1], None)
        keys = next(keys for keys in initiation.session.receive_keys if not keys.is_confirmed)
        responder.adopt_keys(initiation.session, keys, None)
        responder.flush_messages(initiation.session, None)
    return session


class ValidatedEndpoint(Endpoint):
    """Skips the first handshake and challenge, so that a test sees only the datagrams of its own messages."""

    def send_message(self, peer, *arguments, **options):
        host, session = self._socket.network.hosts.get(peer.transport_key), self._sessions.open_session(peer[0])
        if host and session.keys is None:
            exchange_keys(self._socket, host)
        if host and not session.path.validated_addresses:
            session.path.address, session.path.validated_addresses = host.address, (host.address,)
            self.address_book.hints[host.key] = [host.address]
            session.path.mtu.confirmed_bytes = math.inf
        super().send_message(peer, *arguments, **options)


class Host:
    """It is also the socket of its endpoint."""

    def __init__(self, network, index, addressing, limits, run_id, endpoint_type):
        self.network, self.index, self.limits, self.run_id = network, index, limits, run_id
        self.endpoint_type = endpoint_type
        self.node_key = NodeKey(hashlib.sha256(index.to_bytes(4)).digest(), LinearScheme())
        self.key = self.node_key.transport_key
        self.peer = Peer(self.key)
        self.payloads, self.senders, self.arrival_times = [], [], []
        self.set_addressing(addressing)

    def set_addressing(self, addressing):
        self.addressing, self.address = addressing, (addressing.local_hosts[0], PORT)
        self.network.routes.set_addressing(self.index, addressing)

    def restart_endpoint(self, clock_offset_seconds=0):
        network = self.network
        self.endpoint = self.endpoint_type(
            network.clock,
            AddressBook(self.node_key, self.run_id, network.founder_addresses, lambda: network.table),
            self,
            self.record_message,
            lambda prefix: network.registry.get(prefix, ()),
            self.limits,
            wall_time=network.clock.now + clock_offset_seconds,
        )

    def send_datagram(self, data, address):
        self.network.route_packet(self, PORT, address, data)

    def send_opener(self, address, hop_limit):
        self.network.routes.route_outbound(self.index, PORT, address, self.network.clock.now)

    def send_from_other_port(self, data, address):
        self.network.route_packet(self, PORT + 1, address, data)

    def list_local_addresses(self):
        return [(host, PORT) for host in self.addressing.local_hosts]

    def record_message(self, peer, payload):
        self.payloads.append(payload)
        self.senders.append(Peer(peer.transport_key))
        self.arrival_times.append(self.network.clock.now)

    def get_counter(self, name):
        return self.endpoint.get_statistics().get(name, 0)

    def get_sent_packets(self):
        return [packet for packet in self.network.packets if packet.source == self.address]


class Network:
    def __init__(self):
        self.clock = VirtualClock()
        self.advance_time = self.clock.advance_time
        self.routes = RoutingTable(nat_timeout_seconds=30)
        self.hosts, self.founder_addresses, self.table = {}, {}, PeerTable({})
        self.registry = {}
        self.packets = []
        self.get_delays = lambda packet: [0.05]  # One entry per delivered copy.

    def add_host(self, is_registered=True, run_id=b"run", **limit_overrides):
        """Add a public host whose paths need no validation."""
        reachability = PUBLIC if is_registered else None
        return self.add_node(reachability, run_id=run_id, endpoint_type=ValidatedEndpoint, limits=limit_overrides)

    def add_node(self, reachability, is_founder=False, run_id=b"run", endpoint_type=Endpoint, limits=(), **fields):
        """Add a host that the chain lists with `reachability`, unless that is None. `fields` set its `Addressing`."""
        index = len(self.hosts) + 1
        addressing = Addressing(f"10.0.{index // 256}.{index % 256}")._replace(**fields)
        host = Host(self, index, addressing, replace(DEFAULT_LIMITS, **dict(limits)), run_id, endpoint_type)
        self.hosts[host.key] = host
        if is_founder:
            self.founder_addresses[host.key] = host.address
        if reachability:
            self.registry[host.key[:4]] = [host.key]
            self.table = PeerTable({**self.table.entries, host.key: PeerEntry(host.node_key.public_key, reachability)})
        host.restart_endpoint()
        return host

    def route_packet(self, sender, port, destination, data):
        self.packets.append(packet := Packet(self.clock.now, sender.address, destination, data))
        if (route := self.routes.route_outbound(sender.index, port, destination, self.clock.now)) is None:
            return
        receiver, source = list(self.hosts.values())[route[0] - 1], route[1]

        def deliver_packet():
            local_address = self.routes.route_inbound(receiver.index, source, destination, self.clock.now)
            if local_address and local_address[1] == PORT:
                receiver.endpoint.receive_datagram(data, source)

        for delay in self.get_delays(packet):
            self.clock.call_later(delay, deliver_packet)


@pytest.fixture
def network():
    return Network()
