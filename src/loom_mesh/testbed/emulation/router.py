"""Forwards the packets of one machine's nodes. A slot is one host of the emulated network, on machine `slot % count`.

A packet occupies its sender's uplink for its size over the rate, also where a token bucket would pass it at once,
and then travels for the path's latency. Partitions and firewalls act on arrival. A packet for another machine enters
the tunnel at once and waits there, so that the tunnel's own delay overlaps the emulated one.
"""

import contextlib
import heapq
import itertools
import random
import selectors
import time
from collections.abc import Container, Mapping, Sequence
from multiprocessing.sharedctypes import RawArray, RawValue
from typing import NamedTuple

import msgspec

from loom_mesh.testbed.emulation.links import Link
from loom_mesh.testbed.emulation.packets import Datagram, build_packet, parse_packet
from loom_mesh.testbed.emulation.profile import LinkProfile, is_downlink_full
from loom_mesh.testbed.emulation.routing import Addressing, RoutingTable
from loom_mesh.testbed.emulation.tunnel import Tunnel

PROGRESS_INTERVAL_SECONDS = 0.2
MAX_PACKETS_PER_WAKEUP = 64
MIN_WAKEUP_INTERVAL_SECONDS = 0.001  # In a virtual machine, a wakeup costs more than several packets.
HOP_COUNT = 8  # Of every path.


class _Transit(NamedTuple):
    sender: int
    receiver: int
    datagram: Datagram  # As it appears between the two hosts' routers.
    byte_count: int
    has_passed_downlink: bool = False


_TRANSIT_DECODER = msgspec.msgpack.Decoder(_Transit)


class RouterState:
    """By slot, in memory that the launcher and the nodes share with the router."""

    def __init__(self, profiles: Sequence[LinkProfile]) -> None:
        self._profiles, slot_count = profiles, len(profiles)
        self.uplink_rates = RawArray("d", [profile.uplink_bytes_per_second for profile in profiles])
        self.loss_rates = RawArray("d", [profile.loss_rate for profile in profiles])
        self.address_generations = RawArray("B", slot_count)
        self.address_change_count = RawValue("i")
        self.ports = RawArray("i", slot_count)  # 0 while the slot runs no node.
        # A packet is dropped if its source's outbound mask meets its destination's inbound mask.
        self.outbound_masks = RawArray("Q", slot_count)
        self.inbound_masks = RawArray("Q", slot_count)
        self.flood_bytes = RawArray("q", slot_count)  # Received from flooding nodes.
        self.max_lag_seconds = RawValue("d")  # How late the router has been with a packet.

    def get_addressing(self, slot: int) -> Addressing:
        addressing, generation = self._profiles[slot].addressing, self.address_generations[slot]
        return addressing.renumber_hosts(generation) if generation else addressing

    def set_partitions(self, partitions: Sequence[tuple[Container[int], bool]]) -> None:
        """Each partition is one side, whose packets to the other are lost, and whether the reverse ones are too."""
        for slot in range(len(self.ports)):
            outbound_mask = inbound_mask = 0
            for side, is_symmetric in partitions:
                outbound_mask = outbound_mask << 2 | (1 if slot in side else 2 * is_symmetric)
                inbound_mask = inbound_mask << 2 | (2 if slot in side else 1)
            self.outbound_masks[slot], self.inbound_masks[slot] = outbound_mask, inbound_mask


class Router:
    def __init__(
        self,
        profiles: Sequence[LinkProfile],
        links: Mapping[int, Link],
        state: RouterState,
        nat_timeout_seconds: float,
        seed: int,
        tunnel: Tunnel | None = None,
    ) -> None:
        self._profiles, self._links, self._state, self._tunnel = profiles, links, state, tunnel
        self._routes, self._address_change_count = RoutingTable(nat_timeout_seconds), -1
        self._random = random.Random(seed)
        self._uplink_free_times = dict.fromkeys(links, 0.0)
        self._downlink_free_times = dict.fromkeys(links, 0.0)
        self._in_flight: list[tuple[float, int, _Transit]] = []
        self._sequence = itertools.count()

    def run_forever(self) -> None:
        selector = selectors.DefaultSelector()
        for slot, link in self._links.items():
            selector.register(link, selectors.EVENT_READ, slot)
        if self._tunnel:
            selector.register(self._tunnel, selectors.EVENT_READ)
        progress_time = now = 0.0
        while True:
            if now >= progress_time:
                progress_time = now + PROGRESS_INTERVAL_SECONDS
                if self._tunnel:
                    self._tunnel.send_progress()
            self.forward_due_packets(time.monotonic())
            wakeup_time = min(progress_time, self._in_flight[0][0]) if self._in_flight else progress_time
            if (idle_seconds := now + MIN_WAKEUP_INTERVAL_SECONDS - time.monotonic()) > 0:
                time.sleep(idle_seconds)
            events, now = selector.select(wakeup_time - time.monotonic()), time.monotonic()
            for key, _ in events:
                self._read_packets(key.data)

    def accept_packet(self, slot: int, packet: bytes, now: float) -> None:
        self._update_routes()
        state, datagram, rate = self._state, parse_packet(packet), self._state.uplink_rates[slot]
        if datagram is None or datagram.source[0] not in self._routes.addressings[slot].local_hosts:
            return
        start_time = max(now, self._uplink_free_times[slot])
        if (start_time - now) * rate > self._profiles[slot].queue_bytes:
            return
        self._uplink_free_times[slot] = end_time = start_time + len(packet) / rate
        route = self._routes.route_outbound(slot, datagram.source[1], datagram.destination, now)
        if route is None or datagram.hop_limit < HOP_COUNT:
            return
        sender, receiver = self._profiles[slot], self._profiles[route[0]]
        is_lost = self._random.random() < state.loss_rates[slot] + state.loss_rates[route[0]]
        if not is_lost and len(packet) <= min(sender.mtu_bytes, receiver.mtu_bytes):
            transit = _Transit(slot, route[0], Datagram(route[1], datagram.destination, datagram.payload), len(packet))
            arrival_time = end_time + sender.latency_seconds + receiver.latency_seconds
            if transit.receiver in self._links:
                self._schedule_arrival(arrival_time, transit)
            elif tunnel := self._tunnel:
                tunnel.send_packet(route[0] % tunnel.machine_count, msgspec.msgpack.encode(transit), arrival_time)

    def forward_due_packets(self, now: float) -> None:
        self._update_routes()
        while self._in_flight and self._in_flight[0][0] <= now:
            arrival_time, _, transit = heapq.heappop(self._in_flight)
            self._state.max_lag_seconds.value = max(self._state.max_lag_seconds.value, now - arrival_time)
            self._deliver_packet(transit, now)

    def _update_routes(self) -> None:
        if self._address_change_count != (change_count := self._state.address_change_count.value):
            self._address_change_count = change_count
            for slot in range(len(self._profiles)):
                if (addressing := self._state.get_addressing(slot)) != self._routes.addressings.get(slot):
                    self._routes.set_addressing(slot, addressing)

    def _schedule_arrival(self, arrival_time: float, transit: _Transit) -> None:
        heapq.heappush(self._in_flight, (arrival_time, next(self._sequence), transit))

    def _read_packets(self, slot: int | None) -> None:
        if slot is not None:
            with contextlib.suppress(BlockingIOError):
                for _ in range(MAX_PACKETS_PER_WAKEUP):
                    self.accept_packet(slot, self._links[slot].read_packet(), time.monotonic())
        elif self._tunnel:
            packets = itertools.islice(self._tunnel.receive_packets(), MAX_PACKETS_PER_WAKEUP * len(self._links))
            for packet, arrival_time in packets:
                with contextlib.suppress(msgspec.DecodeError):
                    transit = _TRANSIT_DECODER.decode(packet)
                    if transit.sender in range(len(self._profiles)) and transit.receiver in self._links:
                        self._schedule_arrival(arrival_time, transit)

    def _deliver_packet(self, transit: _Transit, now: float) -> None:
        state, (sender, receiver, datagram, byte_count, has_passed_downlink) = self._state, transit
        if not has_passed_downlink and (rate := self._profiles[receiver].downlink_bytes_per_second):
            if not is_downlink_full(rate, self._downlink_free_times[receiver] - now):
                self._downlink_free_times[receiver] = max(now, self._downlink_free_times[receiver]) + byte_count / rate
                self._schedule_arrival(self._downlink_free_times[receiver], transit._replace(has_passed_downlink=True))
            return
        local_address = self._routes.route_inbound(receiver, datagram.source, datagram.destination, now)
        if local_address is None or state.ports[receiver] != local_address[1]:
            return
        if state.outbound_masks[sender] & state.inbound_masks[receiver]:
            return
        if self._profiles[sender].is_flooding:
            state.flood_bytes[receiver] += byte_count
        with contextlib.suppress(OSError):
            self._links[receiver].write_packet(build_packet(Datagram(datagram.source, local_address, datagram.payload)))
