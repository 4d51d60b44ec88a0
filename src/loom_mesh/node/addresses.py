"""Derives the addresses that a node listens on and advertises from its options and the genesis."""

import ipaddress

from loom_mesh.chain.genesis import is_valid_address
from loom_mesh.network.interface import Address, Peer
from loom_mesh.network.udp import format_address, resolve_address
from loom_mesh.node.options import NodeOptions


def select_listen_address(options: NodeOptions, genesis_address: Address | None) -> Address:
    if options.listen_address is not None:
        return options.listen_address
    address = None if options.outbound_only else options.advertised_address or genesis_address
    if address is None:
        return "", 0
    host, port = resolve_address(address)
    return host if ipaddress.ip_address(host).is_loopback else "", port


def select_advertised_address(
    options: NodeOptions, genesis_address: Address | None, bound_address: Address
) -> Address | None:
    if options.outbound_only:
        return None
    if options.advertised_address is not None:
        address = resolve_address(options.advertised_address)
        if not is_valid_address(address) or not 0 < address[1] < 65_536:
            raise ValueError(f"advertised_address={format_address(address)} must be a unicast address with a port")
        return address
    if genesis_address is not None:
        return genesis_address
    return bound_address if is_valid_address(bound_address) else None


def resolve_peer(peer: Peer) -> Peer:
    return Peer(peer.transport_key, peer.address and resolve_address(peer.address))
