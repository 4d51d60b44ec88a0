"""The wire form of addresses, and which addresses the nodes of a run may send to."""

import functools
import ipaddress
from collections.abc import Collection
from enum import IntEnum

from loom_mesh.network.interface import Address

_MIN_UNPRIVILEGED_PORT = 1024


class Scope(IntEnum):
    GLOBAL = 0
    PRIVATE = 1
    LOOPBACK = 2
    INVALID = 3  # Not a unicast address, or one that needs an interface name.


@functools.lru_cache(maxsize=2**14)
def get_scope(host: str) -> Scope:
    try:
        ip = ipaddress.ip_address(host)
    except ValueError:
        return Scope.INVALID
    if "%" in host or getattr(ip, "ipv4_mapped", None):
        return Scope.INVALID
    if ip.is_loopback:
        return Scope.LOOPBACK
    if ip.is_multicast or ip.is_link_local or ip.is_reserved or ip.packed[0] == 0:
        return Scope.INVALID
    return Scope.GLOBAL if ip.is_global else Scope.PRIVATE


@functools.lru_cache(maxsize=2**14)
def pack_address(address: Address | None) -> bytes:
    return ipaddress.ip_address(address[0]).packed + address[1].to_bytes(2) if address else b""


@functools.lru_cache(maxsize=2**14)
def unpack_address(data: bytes) -> Address | None:
    """Return None unless `data` holds an IPv4 or IPv6 address and a port above 0."""
    port = int.from_bytes(data[-2:])
    return (str(ipaddress.ip_address(data[:-2])), port) if len(data) in (6, 18) and port else None


def is_on_local_network(address: Address, own_address: Address) -> bool:
    """Return whether `address` can belong to another node behind the same router as the private `own_address`."""
    is_near = pack_address(address)[:2] == pack_address(own_address)[:2]
    return is_near and get_scope(address[0]) is Scope.PRIVATE and address[1] >= _MIN_UNPRIVILEGED_PORT


class AddressPolicy:
    """A run permits private or loopback addresses only if a founder has one."""

    def __init__(self, founder_addresses: Collection[Address]) -> None:
        hosts = [host for host, _ in founder_addresses]
        self._is_ipv6_primary = 2 * sum(":" in host for host in hosts) > len(hosts)
        self._max_scope = max(set(map(get_scope, hosts)) - {Scope.INVALID}, default=Scope.GLOBAL)

    def get_family(self, address: Address) -> int:
        """Return 0 for the primary address family and 1 for the other."""
        return int((":" in address[0]) != self._is_ipv6_primary)

    def is_permitted(self, address: Address) -> bool:
        return get_scope(address[0]) <= self._max_scope

    def unpack_permitted(self, packed_addresses: Collection[bytes]) -> list[Address]:
        addresses = dict.fromkeys(map(unpack_address, packed_addresses))
        return [address for address in addresses if address and self.is_permitted(address)]
