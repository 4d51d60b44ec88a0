"""IPv4 and IPv6 packets with a UDP payload."""

import socket
import struct
from typing import NamedTuple

from loom_mesh.network.interface import Address

IPV4_HEADER = struct.Struct("!BxH2xHBBH4s4s")
IPV6_HEADER = struct.Struct("!B3xHBB16s16s")
UDP_HEADER = struct.Struct("!HHHH")
IPV4_PREFIX, IPV6_PREFIX = 0x45, 0x60  # The version, and for IPv4 a header without options.
FRAGMENT_MASK = 0x3FFF
DEFAULT_HOP_LIMIT = 64


class Datagram(NamedTuple):
    source: Address
    destination: Address
    payload: bytes
    hop_limit: int = DEFAULT_HOP_LIMIT


def _compute_checksum(data: bytes, initial_sum: int = 0) -> int:
    """The ones' complement sum of 16-bit words is their concatenation modulo 0xFFFF."""
    return 0xFFFF - ((int.from_bytes(data) << 8 * (len(data) % 2)) + initial_sum) % 0xFFFF


def build_packet(datagram: Datagram) -> bytes:
    source, destination, payload, hop_limit = datagram
    family, length = socket.AF_INET6 if ":" in destination[0] else socket.AF_INET, UDP_HEADER.size + len(payload)
    hosts = socket.inet_pton(family, source[0]), socket.inet_pton(family, destination[0])
    segment = UDP_HEADER.pack(source[1], destination[1], length, 0) + payload  # Over IPv4 the checksum is optional.
    if family == socket.AF_INET:
        fields = IPV4_PREFIX, IPV4_HEADER.size + length, 0, hop_limit, socket.IPPROTO_UDP
        return IPV4_HEADER.pack(*fields, _compute_checksum(IPV4_HEADER.pack(*fields, 0, *hosts)), *hosts) + segment
    checksum = _compute_checksum(b"".join((*hosts, segment)), socket.IPPROTO_UDP + length)
    header = IPV6_HEADER.pack(IPV6_PREFIX, length, socket.IPPROTO_UDP, hop_limit, *hosts)
    return header + UDP_HEADER.pack(source[1], destination[1], length, checksum) + payload


def parse_packet(packet: bytes) -> Datagram | None:
    """Return None for anything but a whole UDP datagram."""
    try:
        if packet[0] == IPV4_PREFIX:
            _, _, fragment, hop_limit, protocol, _, *hosts = IPV4_HEADER.unpack_from(packet)
            family, offset = socket.AF_INET, IPV4_HEADER.size
        else:
            _, _, protocol, hop_limit, *hosts = IPV6_HEADER.unpack_from(packet)
            family, offset, fragment = socket.AF_INET6, IPV6_HEADER.size, 0
        source_port, destination_port, _, _ = UDP_HEADER.unpack_from(packet, offset)
    except (IndexError, struct.error):
        return None
    if protocol != socket.IPPROTO_UDP or fragment & FRAGMENT_MASK:
        return None
    source, destination = socket.inet_ntop(family, hosts[0]), socket.inet_ntop(family, hosts[1])
    payload = packet[offset + UDP_HEADER.size :]
    return Datagram((source, source_port), (destination, destination_port), payload, hop_limit)
