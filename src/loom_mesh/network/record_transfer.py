"""Transfers small public records between nodes of different runs and protocols, which share no session keys.

Every later protocol must keep this format. The client verifies what it receives, so nothing here is authenticated.
"""

import asyncio
import functools
import hashlib
import secrets
import socket
import struct
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from loom_mesh.network.backoff import Backoff
from loom_mesh.network.interface import Address

MAGIC = b"\xffloomrec"
NAME_BYTES = 9
CHUNK_BYTES = 1100
REPLY_TIMEOUT_SECONDS = 1.0
MAX_ATTEMPT_COUNT = 3
_BACKOFF = Backoff(max_exponent=4)

# Magic, name, cookie, offset, and in a reply the record's size. A reply with data has it after this header.
_HEADER = struct.Struct(f">{len(MAGIC)}s{NAME_BYTES}s8sII")

# Receives a name and an offset. Returns the record's size and up to `CHUNK_BYTES` bytes, or None for an unknown name.
ChunkReader = Callable[[bytes, int], tuple[int, bytes] | None]


class RecordServer:
    """Data goes only to an address that has echoed its cookie, so a forged source amplifies nothing."""

    def __init__(self, read_chunk: ChunkReader) -> None:
        self._read_chunk, self._secret = read_chunk, secrets.token_bytes(16)

    def create_reply(self, request: bytes, address: Address, has_quota: bool) -> bytes | None:
        """A reply without data gives the client its cookie, or tells it to wait."""
        if len(request) != _HEADER.size:
            return None
        _, name, cookie, offset, record_bytes = _HEADER.unpack(request)
        # Two servers must not answer each other's replies, which have a size.
        if record_bytes or not (chunk := self._read_chunk(name, offset)) or not chunk[0]:
            return None
        expected_cookie = hashlib.blake2b(repr(address).encode(), key=self._secret, digest_size=8).digest()
        data = chunk[1] if has_quota and cookie == expected_cookie else b""
        return _HEADER.pack(MAGIC, name, expected_cookie, offset, chunk[0]) + data


def is_record_request(data: bytes) -> bool:
    return data.startswith(MAGIC)


class RecordClient:
    """Downloads through a node's own socket. A sender behind NAT accepts datagrams only from there."""

    def __init__(self, send_datagram: Callable[[bytes, Address], object]) -> None:
        self._send_datagram = send_datagram
        self._replies: dict[tuple[Address, bytes], asyncio.Queue[bytes]] = {}

    def handle_reply(self, data: bytes, address: Address) -> bool:
        """Return whether a download expects `data`."""
        if len(data) < _HEADER.size or not (header := _HEADER.unpack_from(data))[-1]:
            return False
        if (replies := self._replies.get((address, header[1]))) is None or replies.full():
            return False
        replies.put_nowait(data)
        return True

    async def fetch_record(self, address: Address, name: bytes, max_bytes: int) -> bytes | None:
        """Like the function of that name. Concurrent calls must differ in `address` or `name`."""
        replies = self._replies[address, name] = asyncio.Queue(MAX_ATTEMPT_COUNT)
        try:
            return await _download(
                _Channel(lambda data: self._send_datagram(data, address), replies.get), name, max_bytes
            )
        finally:
            del self._replies[address, name]


class _Channel(NamedTuple):
    send_request: Callable[[bytes], object]
    receive_reply: Callable[[], Awaitable[bytes]]


async def fetch_record(address: Address, name: bytes, max_bytes: int) -> bytes | None:
    """Return None if the node is silent, lacks the record or exceeds `max_bytes`. The caller limits the duration."""
    try:
        with socket.socket(socket.AF_INET6 if ":" in address[0] else socket.AF_INET, socket.SOCK_DGRAM) as udp_socket:
            udp_socket.setblocking(False)
            udp_socket.connect(address)
            receive = functools.partial(asyncio.get_running_loop().sock_recv, udp_socket, _HEADER.size + CHUNK_BYTES)
            return await _download(_Channel(udp_socket.send, receive), name, max_bytes)
    except OSError:  # The port is closed, or this machine has no route to the address.
        return None


async def _download(channel: _Channel, name: bytes, max_bytes: int) -> bytes | None:
    record, cookie, throttle_count = bytearray(), bytes(8), 0
    while reply := await _request_chunk(channel, name, cookie, len(record)):
        is_throttled = any(cookie) and len(reply) == _HEADER.size
        _, _, cookie, _, record_bytes = _HEADER.unpack_from(reply)
        record += reply[_HEADER.size :]
        if record_bytes > max_bytes or len(record) >= record_bytes:
            return bytes(record) if len(record) == record_bytes <= max_bytes else None
        throttle_count = throttle_count + 1 if is_throttled or not any(cookie) else 0
        if throttle_count:
            await asyncio.sleep(_BACKOFF.compute_delay(REPLY_TIMEOUT_SECONDS, throttle_count - 1))
    return None


async def _request_chunk(channel: _Channel, name: bytes, cookie: bytes, offset: int) -> bytes | None:
    """Only a node that has answered before gets a request again."""
    for _ in range(MAX_ATTEMPT_COUNT if any(cookie) else 1):
        channel.send_request(_HEADER.pack(MAGIC, name, cookie, offset, 0))
        try:
            async with asyncio.timeout(REPLY_TIMEOUT_SECONDS):
                while True:
                    reply = await channel.receive_reply()
                    if len(reply) >= _HEADER.size and _HEADER.unpack_from(reply)[1::2] == (name, offset):
                        return reply
        except TimeoutError:
            pass
    return None
