"""Derives the addresses that a node listens on and advertises from its options and the genesis."""

import asyncio
import contextlib
import ipaddress
from collections.abc import Callable, Iterable

from loom_mesh.chain.genesis import is_valid_address
from loom_mesh.network.addresses import Scope, get_scope
from loom_mesh.network.endpoint import Endpoint
from loom_mesh.network.interface import Address, Contact
from loom_mesh.network.udp import UdpSocket, format_address, resolve_address
from loom_mesh.node.options import NodeOptions

RESOLVE_INTERVAL_SECONDS = 60.0


def try_resolve_address(address: Address) -> Address | None:
    with contextlib.suppress(OSError):
        return resolve_address(address)
    return None


def _resolve_advertised_address(options: NodeOptions, address: Address) -> Address:
    if latest := options.latest_advertised_address:
        return try_resolve_address(address) or latest
    return resolve_address(address)


def select_listen_address(options: NodeOptions, genesis_address: Address | None) -> Address:
    if options.listen_address is not None:
        return options.listen_address
    address = None if options.outbound_only else options.advertised_address or genesis_address
    if address is None:
        return "", 0
    host, port = _resolve_advertised_address(options, address)
    return host if ipaddress.ip_address(host).is_loopback else "", port


def bind_socket(create_socket: Callable[[Address], UdpSocket], address: Address, previous_port: int) -> UdpSocket:
    """Port 0 selects `previous_port` if that is free, so that the node's address record stays true."""
    if previous_port and not address[1]:
        with contextlib.suppress(OSError):
            return create_socket((address[0], previous_port))
    return create_socket(address)


def select_advertised_address(
    options: NodeOptions, genesis_address: Address | None, bound_address: Address
) -> Address | None:
    if options.outbound_only:
        return None
    if options.advertised_address is not None:
        address = _resolve_advertised_address(options, options.advertised_address)
        if get_scope(address[0]) is Scope.INVALID or not 0 < address[1] < 65_536:
            raise ValueError(f"advertised_address={format_address(address)} must be a unicast address with a port")
        return address
    if genesis_address is not None:
        return genesis_address
    return bound_address if is_valid_address(bound_address) else None


def resolve_peer(peer: Contact) -> Contact:
    return Contact(peer.transport_key, resolve_address(peer.address))


def list_resolved_peers(peers: Iterable[Contact]) -> tuple[Contact, ...]:
    """`follow_host_names` adds the others once their names resolve."""
    return tuple(Contact(key, resolved) for key, address in peers if (resolved := try_resolve_address(address)))


async def follow_host_names(options: NodeOptions, endpoint: Endpoint) -> None:
    """Resolve the names in `options` again and again. A name that fails to resolve keeps its latest address."""
    peers: dict[Contact, Contact] = {}
    while True:
        for peer in options.bootstrap_peers:
            with contextlib.suppress(OSError):
                peers[peer] = await asyncio.to_thread(resolve_peer, peer)
        endpoint.address_book.set_hints(peers.values())
        if options.advertised_address:
            with contextlib.suppress(OSError):
                endpoint.set_advertised_address(await asyncio.to_thread(resolve_address, options.advertised_address))
        await asyncio.sleep(RESOLVE_INTERVAL_SECONDS)
