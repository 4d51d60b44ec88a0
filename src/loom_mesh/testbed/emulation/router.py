"""Forwards the packets of one machine's nodes. A slot is one host of the emulated network, on machine `slot % count`.

A packet occupies its sender's uplink for its size over the rate, also where a token bucket would pass it at once,
and then travels for the path's latency. Partitions and firewalls act on arrival.
"""

import contextlib
import heapq
import itertools
import random
import selectors
import time
from collections.abc import Container, Mapping, Sequence
from multiprocessing.sharedctypes import RawArray, RawValue

from loom_mesh.testbed.emulation.links import Link, LinkProfile
from loom_mesh.testbed.emulation.packets import HEADER, parse_header
from loom_mesh.testbed.emulation.tunnel import Tunnel

PROGRESS_INTERVAL_SECONDS = 0.2
MAX_PACKETS_PER_WAKEUP = 64


class RouterState:
    """By slot, in memory that the launcher and the nodes share with the router."""

    def __init__(self, slot_count: int) -> None:
        self.ports = RawArray("i", slot_count)  # 0 while the slot runs no node.
        # A packet is dropped if its source's outbound mask meets its destination's inbound mask.
        self.outbound_masks = RawArray("Q", slot_count)
        self.inbound_masks = RawArray("Q", slot_count)
        self.flood_bytes = RawArray("q", slot_count)  # Received from flooding nodes.
        self.max_lag_seconds = RawValue("d")  # How late the router has been with a packet.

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
        self._nat_timeout_seconds = nat_timeout_seconds
        self._random = random.Random(seed)
        self._uplink_free_times = dict.fromkeys(links, 0.0)
        self._nat_expiry_times: dict[tuple[int, int, int, int], float] = {}
        self._in_flight: list[tuple[float, int, int, bytes]] = []
        self._sequence = itertools.count()

    def run_forever(self) -> None:
        selector = selectors.DefaultSelector()
        for slot, link in self._links.items():
            selector.register(link, selectors.EVENT_READ, slot)
        if self._tunnel:
            selector.register(self._tunnel, selectors.EVENT_READ)
        progress_time = 0.0
        while True:
            now = time.monotonic()
            if now >= progress_time:
                progress_time = now + PROGRESS_INTERVAL_SECONDS
                if self._tunnel:
                    self._tunnel.send_progress()
            self.forward_due_packets(now)
            wakeup_time = min(progress_time, self._in_flight[0][0]) if self._in_flight else progress_time
            for key, _ in selector.select(wakeup_time - time.monotonic()):
                self._read_packets(key.data, time.monotonic())

    def accept_packet(self, slot: int, packet: bytes, now: float) -> None:
        if not self._is_routable(packet):
            return
        source, destination, source_port, destination_port = parse_header(packet)
        sender, receiver = self._profiles[slot], self._profiles[destination]
        start_time = max(now, self._uplink_free_times[slot])
        if source != slot or (start_time - now) * sender.uplink_bytes_per_second > sender.queue_bytes:
            return
        self._uplink_free_times[slot] = end_time = start_time + len(packet) / sender.uplink_bytes_per_second
        if sender.is_outbound_only:
            self._nat_expiry_times[slot, source_port, destination, destination_port] = now + self._nat_timeout_seconds
        if self._random.random() >= sender.loss_rate + receiver.loss_rate:
            arrival_time = end_time + sender.latency_seconds + receiver.latency_seconds
            heapq.heappush(self._in_flight, (arrival_time, next(self._sequence), destination, packet))

    def forward_due_packets(self, now: float) -> None:
        while self._in_flight and self._in_flight[0][0] <= now:
            arrival_time, _, destination, packet = heapq.heappop(self._in_flight)
            self._state.max_lag_seconds.value = max(self._state.max_lag_seconds.value, now - arrival_time)
            if destination in self._links:
                self._deliver_packet(packet, now)
            elif self._tunnel:
                self._tunnel.send_packet(destination % self._tunnel.machine_count, packet)

    def _read_packets(self, slot: int | None, now: float) -> None:
        if slot is not None:
            with contextlib.suppress(BlockingIOError):
                for _ in range(MAX_PACKETS_PER_WAKEUP):
                    self.accept_packet(slot, self._links[slot].read_packet(), now)
        elif self._tunnel:
            for packet in itertools.islice(self._tunnel.receive_packets(), MAX_PACKETS_PER_WAKEUP * len(self._links)):
                if self._is_routable(packet):
                    self._deliver_packet(packet, now)

    def _is_routable(self, packet: bytes) -> bool:
        return len(packet) >= HEADER.size and all(0 <= slot < len(self._profiles) for slot in parse_header(packet)[:2])

    def _deliver_packet(self, packet: bytes, now: float) -> None:
        source, destination, source_port, destination_port = parse_header(packet)
        state = self._state
        if destination not in self._links or state.ports[destination] != destination_port:
            return
        if state.outbound_masks[source] & state.inbound_masks[destination]:
            return
        mapping = (destination, destination_port, source, source_port)
        if self._profiles[destination].is_outbound_only and now >= self._nat_expiry_times.get(mapping, now):
            return
        if self._profiles[source].is_flooding:
            state.flood_bytes[destination] += len(packet)
        with contextlib.suppress(OSError):
            self._links[destination].write_packet(packet)
