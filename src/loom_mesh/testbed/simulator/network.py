"""Datagram delivery in virtual time: serialization on both links, latency, loss, NAT and faults."""

import random
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass

from loom_mesh.network.interface import Address, Clock
from loom_mesh.network.limits import TransportLimits
from loom_mesh.network.wire import get_ip_header_bytes
from loom_mesh.testbed.checker.history import Counters
from loom_mesh.testbed.emulation.profile import MTU_BYTES, is_downlink_full
from loom_mesh.testbed.emulation.routing import BYSTANDER_ADDRESS, OTHER_PORT, Addressing, RoutingTable
from loom_mesh.testbed.simulator.config import Fault, SimulationConfig
from loom_mesh.testbed.simulator.scheduler import Scheduler

PORT = 7000
MAX_SPOOFED_BYTES = 80


@dataclass(eq=False)
class Link:
    """The attachment of one host to the network."""

    host_index: int
    addressing: Addressing
    uplink_bytes_per_second: float
    latency_seconds: float  # A path's delay is the sum over its two links.
    loss_rate: float = 0.0  # Likewise.
    downlink_bytes_per_second: float = 0.0  # 0: unlimited.
    mtu_bytes: int = MTU_BYTES
    is_flooding: bool = False
    is_local: bool = True  # Whether this shard runs the host's node process.
    port: int = PORT
    is_spoofing: bool = False  # Half of its short datagrams claim to come from the bystander.
    receiver: tuple[Clock, Callable[[bytes, Address], None]] | None = None
    sent_bytes: int = 0  # At IP level.
    received_bytes: int = 0
    flood_bytes: int = 0  # The part of `received_bytes` that came from flooding hosts.
    idle_time: float = 0.0
    downlink_idle_time: float = 0.0

    @property
    def address(self) -> Address:
        """The local address of the host's socket. Behind NAT it is a private one."""
        return self.addressing.local_hosts[0], self.port

    @property
    def is_outbound_only(self) -> bool:
        return self.addressing.is_outbound_only

    def read_counters(self) -> Counters:
        return Counters(self.sent_bytes, self.received_bytes, self.flood_bytes)


class VirtualNetwork:
    def __init__(self, scheduler: Scheduler, config: SimulationConfig) -> None:
        # By shard, the arguments of `deliver_datagram`.
        self.outboxes: dict[int, list[tuple[int, float, bytes, int, Address, Address]]] = defaultdict(list)
        self.bystander_bytes = self.spoofed_bytes = 0
        self._scheduler, self._config = scheduler, config
        self._random = random.Random(f"network {config.seed}")
        self._links: list[Link] = []
        self._routes = RoutingTable(config.nat_timeout_seconds)
        self._twins: dict[int, tuple[Link, Link]] = {}  # By the index of either.
        self._faults: list[tuple[Fault, frozenset[int]]] = []

    def add_link(self, link: Link) -> None:
        self._links.append(link)
        self.set_addressing(link, link.addressing)

    def set_addressing(self, link: Link, addressing: Addressing) -> None:
        """The host's router also forgets its flows."""
        link.addressing = addressing
        self._routes.set_addressing(link.host_index, addressing)

    def clear_flows(self, link: Link) -> None:
        self._routes.clear_flows(link.host_index)

    def add_twin(self, original: Link, twin: Link) -> None:
        """Twins share an address, and each sender reaches one of them."""
        self.add_link(twin)
        self._twins[original.host_index] = self._twins[twin.host_index] = original, twin

    def remove_twin(self, link: Link) -> None:
        original, _ = self._twins[link.host_index]
        self._twins[original.host_index] = self._twins[link.host_index] = original, original

    def add_fault(self, fault: Fault) -> None:
        self._faults.append((fault, frozenset(fault.nodes)))

    def remove_fault(self, fault: Fault) -> None:
        self._faults.remove((fault, frozenset(fault.nodes)))

    def send_datagram(
        self, source: Link, data: bytes, address: Address, hop_limit: int | None = None, port: int | None = None
    ) -> None:
        """A datagram with a `hop_limit` passes only the sender's own router."""
        now, config, draw = self._scheduler.now, self._config, self._random.random
        packet_bytes = len(data) + get_ip_header_bytes(address)
        source.sent_bytes += packet_bytes
        byte_count = packet_bytes + TransportLimits.link_overhead_bytes
        source.idle_time = max(source.idle_time, now) + byte_count / source.uplink_bytes_per_second
        route = self._routes.route_outbound(source.host_index, port or source.port, address, now)
        if route is None or hop_limit:
            self.bystander_bytes += packet_bytes if address[0] == BYSTANDER_ADDRESS[0] and not hop_limit else 0
            return
        twins = self._twins.get(route[0])
        destination = twins[source.host_index % 2] if twins else self._links[route[0]]
        if draw() < source.loss_rate + destination.loss_rate:
            return
        if packet_bytes > source.mtu_bytes or packet_bytes > destination.mtu_bytes:
            return
        delay = source.idle_time - now + source.latency_seconds + destination.latency_seconds
        delay += draw() * config.jitter_seconds
        for fault, nodes in self._faults:
            if (source.host_index in nodes) != (destination.host_index in nodes):
                if fault.action == "delay":
                    delay += draw() * fault.delay_seconds
                elif fault.action == "partition" or source.host_index in nodes:
                    return
        sender = route[1]
        if source.is_spoofing and packet_bytes <= MAX_SPOOFED_BYTES and draw() < 1 / 2:
            sender, self.spoofed_bytes = BYSTANDER_ADDRESS, self.spoofed_bytes + packet_bytes
        datagram = (destination.host_index, now + delay, data, source.host_index, sender, address)
        if destination.is_local:
            self.deliver_datagram(*datagram)
        else:
            self.outboxes[destination.host_index % config.shard_count].append(datagram)

    def deliver_datagram(
        self, host_index: int, arrival_time: float, data: bytes, source_index: int, sender: Address, address: Address
    ) -> None:
        source, destination = self._links[source_index], self._links[host_index]
        if destination.receiver:
            clock, receive_datagram = destination.receiver

            def handle_arrival() -> None:
                local_address = self._routes.route_inbound(host_index, sender, address, arrival_time)
                if local_address is None or local_address[1] != destination.port:
                    return
                packet_bytes = len(data) + get_ip_header_bytes(sender)
                destination.received_bytes += packet_bytes
                destination.flood_bytes += packet_bytes if source.is_flooding else 0
                receive_datagram(data, sender)

            def queue_on_downlink() -> None:
                now, rate = self._scheduler.now, destination.downlink_bytes_per_second
                if not is_downlink_full(rate, destination.downlink_idle_time - now):
                    byte_count = len(data) + get_ip_header_bytes(sender) + TransportLimits.link_overhead_bytes
                    destination.downlink_idle_time = max(destination.downlink_idle_time, now) + byte_count / rate
                    clock.call_later(destination.downlink_idle_time - now, handle_arrival)

            callback = queue_on_downlink if destination.downlink_bytes_per_second else handle_arrival
            clock.call_later(arrival_time - self._scheduler.now, callback)


@dataclass(frozen=True)
class VirtualSocket:
    network: VirtualNetwork
    link: Link

    def send_datagram(self, data: bytes, address: Address) -> None:
        self.network.send_datagram(self.link, data, address)

    def send_opener(self, address: Address, hop_limit: int) -> None:
        self.network.send_datagram(self.link, b"", address, hop_limit)

    def send_from_other_port(self, data: bytes, address: Address) -> None:
        self.network.send_datagram(self.link, data, address, port=OTHER_PORT)

    def list_local_addresses(self) -> list[Address]:
        return [(host, self.link.port) for host in self.link.addressing.local_hosts]
