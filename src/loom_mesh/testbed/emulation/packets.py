"""IPv4 packets with a UDP payload, and the private addresses of the emulated network."""

import socket
import struct

from loom_mesh.network.interface import Address

# Skips the first 12 bytes of the IP header and the last 4 of the UDP header. Only the kernel reads those fields.
HEADER = struct.Struct("!12xIIHH4x")
FIRST_HOST = 0x0A000001  # 10.0.0.1. These addresses never appear on a network outside the test bed.


def get_host(slot: int) -> str:
    return socket.inet_ntoa((FIRST_HOST + slot).to_bytes(4))


def build_packet(source: Address, destination: Address, payload: bytes) -> bytes:
    hosts = (int.from_bytes(socket.inet_aton(address[0])) for address in (source, destination))
    return HEADER.pack(*hosts, source[1], destination[1]) + payload


def parse_header(packet: bytes) -> tuple[int, int, int, int]:
    """Return the source slot, destination slot, source port and destination port."""
    source, destination, source_port, destination_port = HEADER.unpack_from(packet)
    return source - FIRST_HOST, destination - FIRST_HOST, source_port, destination_port
