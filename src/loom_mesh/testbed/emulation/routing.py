"""Addresses, NAT and firewalls, for the simulator and for the router of real processes.

A home router translates IPv4, filters IPv6, and admits a datagram only from the exact address that a host has sent to
within the timeout. It does not loop datagrams back, so hosts behind one router must use their private addresses.
Each of them has its own range of the router's ports, so that they share no state and can run in different processes.
"""

import ipaddress
import random
from typing import NamedTuple

from loom_mesh.chain.reachability import OUTBOUND_ONLY, PUBLIC, PUNCHABLE, Reachability, combine_levels
from loom_mesh.network.interface import Address

PRIVATE_HOSTS = tuple(f"192.168.1.{index}" for index in range(2, 6))  # Every home network uses the same ones.
FIRST_IPV6_HOST = ipaddress.ip_address("2001:db8::1")  # Reserved for documentation.
BYSTANDER_ADDRESS = ("198.19.255.1", 9)  # Of no host. Like every address, it exists only within the emulation.
OTHER_PORT = 6000  # No node listens on it.
FIRST_MAPPED_PORT = 16_384
PORTS_PER_HOST = 12_288
PORT_STRIDE = 7589  # Coprime to PORTS_PER_HOST, so that a port repeats only after all others.


class Addressing(NamedTuple):
    ipv4_host: str | None  # Behind NAT, that of the router.
    ipv6_host: str | None = None
    is_outbound_only: bool = False
    is_symmetric: bool = False  # The NAT maps each destination to another port.
    lan_index: int = 0  # Among the hosts behind its router.

    @property
    def local_hosts(self) -> tuple[str, ...]:
        """The addresses of the host's own network interface, IPv4 first."""
        ipv4_host = PRIVATE_HOSTS[self.lan_index] if self.ipv4_host and self.is_outbound_only else self.ipv4_host
        return tuple(filter(None, (ipv4_host, self.ipv6_host)))

    @property
    def reachability(self) -> Reachability:
        """The class that peers should find, if most founders have IPv4."""
        level = PUNCHABLE if self.is_outbound_only else PUBLIC
        ipv4_level = OUTBOUND_ONLY if self.is_symmetric else level
        return combine_levels(ipv4_level if self.ipv4_host else 0, level if self.ipv6_host else 0)

    def renumber_hosts(self, generation: int) -> "Addressing":
        """Return the addressing after the provider has changed the addresses `generation` times."""
        ipv4_host, ipv6_host = (host and str(ipaddress.ip_address(host) + (generation << 16)) for host in self[:2])
        return self._replace(ipv4_host=ipv4_host, ipv6_host=ipv6_host)


class _Flow(NamedTuple):
    port: int
    expiry_time: float


class _ConnectionTable:
    """A router's state for one host. Only outbound datagrams refresh it."""

    def __init__(self, addressing: Addressing, timeout_seconds: float, port_counter: int) -> None:
        self._addressing, self._timeout_seconds, self.port_counter = addressing, timeout_seconds, port_counter
        self._public_ports: dict[tuple[int, Address | None], _Flow] = {}  # By local port and, if symmetric, peer.
        self._local_ports: dict[tuple[int, Address], _Flow] = {}  # By public port and peer.
        self._purge_time = 0.0

    def open_flow(self, local_port: int, peer: Address, now: float) -> int:
        """Return the public port."""
        public_port, expiry_time = local_port, now + self._timeout_seconds
        if now > self._purge_time:
            self._purge_time = expiry_time
            self._public_ports = {key: flow for key, flow in self._public_ports.items() if now < flow.expiry_time}
            self._local_ports = {key: flow for key, flow in self._local_ports.items() if now < flow.expiry_time}
        if ":" not in peer[0]:
            key = (local_port, peer if self._addressing.is_symmetric else None)
            flow = self._public_ports.get(key)
            public_port = flow.port if flow and now < flow.expiry_time else self._allocate_port()
            self._public_ports[key] = _Flow(public_port, expiry_time)
        self._local_ports[public_port, peer] = _Flow(local_port, expiry_time)
        return public_port

    def find_local_port(self, public_port: int, peer: Address, now: float) -> int | None:
        flow = self._local_ports.get((public_port, peer))
        return flow.port if flow and now < flow.expiry_time else None

    def _allocate_port(self) -> int:
        self.port_counter += 1
        first_port = FIRST_MAPPED_PORT + self._addressing.lan_index * PORTS_PER_HOST
        return first_port + self.port_counter * PORT_STRIDE % PORTS_PER_HOST


class RoutingTable:
    def __init__(self, nat_timeout_seconds: float) -> None:
        self.addressings: dict[int, Addressing] = {}  # By slot.
        self._nat_timeout_seconds = nat_timeout_seconds
        self._connections: dict[int, _ConnectionTable] = {}
        self._direct_slots: dict[str | None, int] = {}  # By untranslated address.
        self._translated_slots: dict[tuple[str | None, int], int] = {}  # By the router's address and `lan_index`.

    def set_addressing(self, slot: int, addressing: Addressing) -> None:
        """Attach or renumber a host. It takes its addresses over from any earlier one."""
        self.addressings[slot], self._direct_slots[addressing.ipv6_host] = addressing, slot
        if addressing.is_outbound_only:
            self._translated_slots[addressing.ipv4_host, addressing.lan_index] = slot
        else:
            self._direct_slots[addressing.ipv4_host] = slot
        self.clear_flows(slot)

    def clear_flows(self, slot: int) -> None:
        port_counter = self._connections[slot].port_counter if slot in self._connections else slot
        self._connections[slot] = _ConnectionTable(self.addressings[slot], self._nat_timeout_seconds, port_counter)

    def route_outbound(self, slot: int, port: int, destination: Address, now: float) -> tuple[int, Address] | None:
        """Return the receiving slot and the source address that it sees, or None if there is no route."""
        addressing, host = self.addressings[slot], destination[0]
        if (source_host := addressing.ipv6_host if ":" in host else addressing.ipv4_host) is None:
            return None
        if addressing.is_outbound_only:
            if host in PRIVATE_HOSTS:
                neighbor = self._translated_slots.get((source_host, PRIVATE_HOSTS.index(host)))
                return None if neighbor is None else (neighbor, (PRIVATE_HOSTS[addressing.lan_index], port))
            if host == source_host:
                return None
            port = self._connections[slot].open_flow(port, destination, now)
        if (receiver := self._direct_slots.get(host)) is None:
            receiver = self._translated_slots.get((host, (destination[1] - FIRST_MAPPED_PORT) // PORTS_PER_HOST))
        return None if receiver is None else (receiver, (source_host, port))

    def route_inbound(self, slot: int, source: Address, destination: Address, now: float) -> Address | None:
        """Return the local address at which the datagram arrives, or None if it is filtered."""
        addressing, (host, port) = self.addressings[slot], destination
        if host != addressing.ipv4_host and host != addressing.ipv6_host:
            return destination if host in PRIVATE_HOSTS else None
        if not addressing.is_outbound_only:
            return destination
        if (local_port := self._connections[slot].find_local_port(port, source, now)) is None:
            return None
        return (host if ":" in host else PRIVATE_HOSTS[addressing.lan_index]), local_port


class AddressShares(NamedTuple):
    symmetric: float  # Of the outbound-only hosts.
    shared_router: float  # Of the outbound-only hosts.
    dual_stack: float
    ipv6_only: float


class AddressAllocator:
    """Gives consecutive hosts their addresses. Every prefix of them has each share to within one host."""

    def __init__(self, shares: AddressShares, first_ipv4_host: str, generator: random.Random) -> None:
        self._shares, self._first_ipv4_host = shares, ipaddress.ip_address(first_ipv4_host)
        self._remainders = {name: generator.random() for name in shares._fields}
        self._last_routers: dict[bool, Addressing] = {}  # By `is_symmetric`.

    def allocate_addressing(self, slot: int, is_outbound_only: bool) -> Addressing:
        is_ipv6_only, is_dual_stack = self._is_due("ipv6_only"), self._is_due("dual_stack")
        addressing = Addressing(
            None if is_ipv6_only else str(self._first_ipv4_host + slot),
            str(FIRST_IPV6_HOST + slot) if is_ipv6_only or is_dual_stack else None,
            is_outbound_only,
        )
        if is_outbound_only and not is_ipv6_only:
            addressing = addressing._replace(is_symmetric=self._is_due("symmetric"))
            neighbor = self._last_routers.get(addressing.is_symmetric)
            if neighbor and neighbor.lan_index + 1 < len(PRIVATE_HOSTS) and self._is_due("shared_router"):
                addressing = addressing._replace(ipv4_host=neighbor.ipv4_host, lan_index=neighbor.lan_index + 1)
            self._last_routers[addressing.is_symmetric] = addressing
        return addressing

    def _is_due(self, share_name: str) -> bool:
        carry, self._remainders[share_name] = divmod(
            self._remainders[share_name] + getattr(self._shares, share_name), 1
        )
        return bool(carry)
