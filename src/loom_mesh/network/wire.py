"""The datagram format. Integers are big-endian.

header      version (3 bits), report flag, revocation flag, kind (3 bits); the prefix of the sender's key
nonce       the message's sequence number (3 bytes); in a fragment, its index and the fragment count
encrypted   a body that depends on the kind
tag         8 bytes; authenticates the header too

`key_exchange` has the format of HANDSHAKE datagrams.
"""

from collections.abc import Iterable
from enum import IntEnum
from typing import NamedTuple

from loom_mesh.crypto.keys import KEY_PREFIX_BYTES
from loom_mesh.network.cipher import NONCE_BYTES, TAG_BYTES, Cipher
from loom_mesh.network.interface import Address

VERSION = 4
VERSION_SHIFT = 5
REPORT_FLAG = 0x10  # The receiver answers a fragment with a REPORT, and a whole message with a ProbeReply.
REVOCATION_FLAG = 0x08  # In a short datagram: the body starts with the first account that has no credit.
MAX_SHORT_BODY_BYTES = 160  # With that byte, it fits the smallest permitted datagram.
KIND_MASK = 0x07
HEADER_BYTES = 1 + KEY_PREFIX_BYTES
SEQUENCE_BYTES = 3
IPV4_UDP_HEADER_BYTES = 28
IPV6_UDP_HEADER_BYTES = 48
REPORT_COUNT_MODULUS = 1 << 16
_REPORT_TICK_SECONDS = 20e-6
MAX_NACK_RANGES = 32  # Fits the smallest permitted datagram.
_MAX_SHORT_FRAGMENT_COUNT = 128  # The top bit of an index marks a repair.
_MIN_FRAGMENT_BYTES = 64  # An even split into the smallest permitted datagrams never gives less.


class Kind(IntEnum):
    MESSAGE = 0  # The whole payload.
    SHORT_FRAGMENT = 1  # Index (1 byte), fragment count (1 byte), data. Fragment sizes differ by at most one byte.
    LONG_FRAGMENT = 2  # The same with 3-byte integers.
    NACK = 3  # Sequence number, missing tail length (1 byte), ranges of start (3 bytes) and length (1 byte).
    ABORT = 4  # Sequence number of a message that can no longer be repaired.
    HANDSHAKE = 5  # See `HandshakeType`.
    PATH = 6  # One of `path_messages`.
    REPORT = 7  # Fragment id (2 bytes), count of first transmissions received (2 bytes), arrival time (4 bytes).


class HandshakeType(IntEnum):
    """The first byte of a HANDSHAKE datagram."""

    INITIATION = VERSION << VERSION_SHIFT | Kind.HANDSHAKE
    INTRODUCTION = INITIATION | 0x08  # An initiation with the sender's whole key.
    RESPONSE = INITIATION | 0x10
    RESET = INITIATION | 0x18  # The sequence number of a datagram that no key decrypts.


_FRAGMENT_HEADER_BYTES: dict[int, int] = {Kind.SHORT_FRAGMENT: 2, Kind.LONG_FRAGMENT: 6}


class MalformedDatagramError(ValueError):
    """An authenticated datagram has an invalid body."""


class Fragment(NamedTuple):
    fragment_index: int
    fragment_count: int
    data: bytes
    is_repair: bool


class Nack(NamedTuple):
    sequence: int
    tail_count: int  # Number of final fragments that are missing, but may not have been sent yet.
    lost_indices: list[int]


class Report(NamedTuple):
    fragment_id: int
    received_count: int
    arrival_time: float  # On the receiver's clock.


def get_ip_header_bytes(address: Address) -> int:
    return IPV6_UDP_HEADER_BYTES if ":" in address[0] else IPV4_UDP_HEADER_BYTES


def count_ip_bytes(data: bytes, address: Address) -> int:
    return len(data) + get_ip_header_bytes(address)


def compute_overhead_bytes(fragment_count: int) -> int:
    """Return the bytes that each datagram of a message adds to its data, without IP and UDP headers."""
    fragment_header_bytes = 0 if fragment_count == 1 else 2 if fragment_count <= _MAX_SHORT_FRAGMENT_COUNT else 6
    return HEADER_BYTES + TAG_BYTES + SEQUENCE_BYTES + fragment_header_bytes


def count_fragments(payload_bytes: int, datagram_bytes: int) -> int:
    """Return the number of datagrams of a message. They fit `datagram_bytes` with either IP version."""
    fragment_count = 1
    while True:
        capacity = datagram_bytes - IPV6_UDP_HEADER_BYTES - compute_overhead_bytes(fragment_count)
        if payload_bytes <= fragment_count * capacity:
            return fragment_count
        fragment_count = -(-payload_bytes // capacity)


def compute_wire_bytes(payload_bytes: int, datagram_bytes: int, ip_header_bytes: int = IPV4_UDP_HEADER_BYTES) -> int:
    """Return the IP bytes of a message that suffers no loss."""
    fragment_count = count_fragments(payload_bytes, datagram_bytes)
    return payload_bytes + fragment_count * (ip_header_bytes + compute_overhead_bytes(fragment_count))


def encode_header(
    kind: Kind, transport_key: bytes, requests_report: bool = False, has_revocation: bool = False
) -> bytes:
    flags = requests_report * REPORT_FLAG | has_revocation * REVOCATION_FLAG
    return bytes([VERSION << VERSION_SHIFT | flags | kind]) + transport_key[:KEY_PREFIX_BYTES]


def is_handshake(data: bytes) -> bool:
    return bool(data) and data[0] & ~0x18 == HandshakeType.INITIATION


def is_encrypted(data: bytes) -> bool:
    """Return whether `data`, which is no handshake, has the version and the length of an encrypted datagram."""
    return len(data) >= HEADER_BYTES + SEQUENCE_BYTES + TAG_BYTES and data[0] >> VERSION_SHIFT == VERSION


def encode_reset(data: bytes) -> bytes:
    return bytes([HandshakeType.RESET]) + data[HEADER_BYTES : HEADER_BYTES + SEQUENCE_BYTES]


def _split_nonce(header: bytes, data: bytes) -> tuple[bytes, bytes]:
    length = SEQUENCE_BYTES + _FRAGMENT_HEADER_BYTES.get(header[0] & KIND_MASK, 0)
    return data[:length], data[length:]


def encrypt_datagram(cipher: Cipher, header: bytes, plaintext: bytes) -> bytes:
    """`plaintext` starts with the fields of the nonce."""
    nonce, body = _split_nonce(header, plaintext)
    return header + nonce + cipher.encrypt(nonce.ljust(NONCE_BYTES, b"\0"), body, header)


def decrypt_datagram(cipher: Cipher, data: bytes) -> bytes:
    """Return the fields of the nonce and the body, or raise `cryptography.exceptions.InvalidTag`."""
    header = data[:HEADER_BYTES]
    nonce, body = _split_nonce(header, data[HEADER_BYTES:])
    return nonce + cipher.decrypt(nonce.ljust(NONCE_BYTES, b"\0"), body, header)


def is_short_datagram(kind: int, body_bytes: int) -> bool:
    """Return whether it carries credit. A fragment cannot, because its repair must repeat the plaintext."""
    return kind in (Kind.MESSAGE, Kind.PATH) and body_bytes <= MAX_SHORT_BODY_BYTES


def split_revocation(first_byte: int, body: bytes) -> tuple[int | None, bytes]:
    if first_byte & REVOCATION_FLAG and body and is_short_datagram(first_byte & KIND_MASK, len(body) - 1):
        return body[0], body[1:]
    return None, body


def encode_fragment(payload: bytes, fragment_index: int, fragment_count: int, is_repair: bool) -> tuple[Kind, bytes]:
    kind, width = (Kind.SHORT_FRAGMENT, 1) if fragment_count <= _MAX_SHORT_FRAGMENT_COUNT else (Kind.LONG_FRAGMENT, 3)
    start = fragment_index * len(payload) // fragment_count
    end = (fragment_index + 1) * len(payload) // fragment_count
    marked_index = fragment_index | is_repair << 8 * width - 1
    return kind, marked_index.to_bytes(width) + fragment_count.to_bytes(width) + payload[start:end]


def decode_fragment(kind: int, body: bytes) -> Fragment:
    width = 1 if kind == Kind.SHORT_FRAGMENT else 3
    is_repair, index = divmod(int.from_bytes(body[:width]), 1 << 8 * width - 1)
    count, data = int.from_bytes(body[width : 2 * width]), body[2 * width :]
    if count < 2 or index >= count or len(data) < _MIN_FRAGMENT_BYTES:
        raise MalformedDatagramError(f"invalid fragment with {index=}, {count=} and {len(data)} bytes")
    return Fragment(index, count, data, bool(is_repair))


def encode_nack(sequence: int, tail_count: int, lost_indices: Iterable[int]) -> tuple[bytes, int]:
    """Return the body and how many of the ascending `lost_indices` fit in it."""
    ranges: list[list[int]] = []
    for index in lost_indices:
        if ranges and sum(ranges[-1]) == index and ranges[-1][1] < 255:
            ranges[-1][1] += 1
        elif len(ranges) < MAX_NACK_RANGES:
            ranges.append([index, 1])
        else:
            break
    encoded_ranges = b"".join(start.to_bytes(3) + bytes([length]) for start, length in ranges)
    return sequence.to_bytes(SEQUENCE_BYTES) + bytes([tail_count]) + encoded_ranges, sum(length for _, length in ranges)


def decode_nack(body: bytes) -> Nack:
    range_count, remainder = divmod(len(body) - SEQUENCE_BYTES - 1, 4)
    if remainder or not 0 <= range_count <= MAX_NACK_RANGES:
        raise MalformedDatagramError(f"invalid NACK of {len(body)} bytes")
    lost_indices: list[int] = []
    for offset in range(SEQUENCE_BYTES + 1, len(body), 4):
        start = int.from_bytes(body[offset : offset + 3])
        lost_indices.extend(range(start, start + body[offset + 3]))
    return Nack(decode_sequence(body), body[SEQUENCE_BYTES], lost_indices)


def compute_fragment_id(sequence: int, fragment_index: int) -> int:
    return (40_503 * sequence + fragment_index) % REPORT_COUNT_MODULUS  # Fibonacci hashing keeps messages apart.


def encode_report(report: Report) -> bytes:
    count, ticks = report.received_count % REPORT_COUNT_MODULUS, int(report.arrival_time / _REPORT_TICK_SECONDS) % 2**32
    return report.fragment_id.to_bytes(2) + count.to_bytes(2) + ticks.to_bytes(4)


def decode_report(body: bytes) -> Report:
    return Report(int.from_bytes(body[:2]), int.from_bytes(body[2:4]), int.from_bytes(body[4:8]) * _REPORT_TICK_SECONDS)


def decode_sequence(data: bytes) -> int:
    return int.from_bytes(data[:SEQUENCE_BYTES])
