"""Endpoints joined by an in-memory network in virtual time."""

import hashlib
import heapq
import itertools
import math
from dataclasses import replace
from typing import NamedTuple

import pytest

from loom_mesh.network.endpoint import Endpoint
from loom_mesh.network.interface import Peer
from loom_mesh.network.limits import TransportLimits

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


class Host:
    def __init__(self, network, index, limits, run_id):
        self.network = network
        self.limits = limits
        self.run_id = run_id
        self.address = (f"10.0.{index // 256}.{index % 256}", 7000)
        self.secret_key = hashlib.sha256(index.to_bytes(4)).digest()
        self.payloads, self.senders, self.arrival_times = [], [], []
        self.restart_endpoint()
        self.key = self.endpoint.transport_key
        self.peer = Peer(self.key, self.address)

    def restart_endpoint(self, clock_offset_seconds=0):
        network = self.network
        self.endpoint = Endpoint(
            network.clock,
            self.secret_key,
            self.run_id,
            lambda data, address: network.route_packet(Packet(network.clock.now, self.address, address, data)),
            self.record_message,
            lambda prefix: network.registry.get(prefix, ()),
            self.limits,
            get_wall_time=lambda: network.clock.now + clock_offset_seconds,
        )

    def record_message(self, peer, payload):
        self.payloads.append(payload)
        self.senders.append(peer)
        self.arrival_times.append(self.network.clock.now)

    def get_counter(self, name):
        return self.endpoint.get_statistics().get(name, 0)

    def get_sent_packets(self):
        return [packet for packet in self.network.packets if packet.source == self.address]


class Network:
    def __init__(self):
        self.clock = VirtualClock()
        self.advance_time = self.clock.advance_time
        self.hosts = {}
        self.registry = {}
        self.packets = []
        self.get_delays = lambda packet: [0.05]  # One entry per delivered copy.

    def add_host(self, is_registered=True, run_id=b"run", **limit_overrides):
        host = Host(self, len(self.hosts) + 1, replace(DEFAULT_LIMITS, **limit_overrides), run_id)
        self.hosts[host.address] = host
        if is_registered:
            self.registry[host.key[:4]] = [host.key]
        return host

    def route_packet(self, packet):
        self.packets.append(packet)
        if host := self.hosts.get(packet.destination):
            for delay in self.get_delays(packet):
                self.clock.call_later(delay, lambda: host.endpoint.receive_datagram(packet.data, packet.source))


@pytest.fixture
def network():
    return Network()
