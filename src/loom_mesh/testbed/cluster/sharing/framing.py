"""Length-prefixed MessagePack values on a stream."""

import asyncio
import socket
from collections.abc import Callable
from typing import Any

import msgspec

LENGTH_BYTES = 4
MAX_FRAME_BYTES = 1 << 28


def encode_frame(value: object) -> bytes:
    body = msgspec.msgpack.encode(value)
    return len(body).to_bytes(LENGTH_BYTES) + body


async def read_frame(reader: asyncio.StreamReader, value_type: Any) -> Any:
    """Raise OSError if the stream ends, or holds anything but a value of `value_type`."""
    try:
        if (byte_count := int.from_bytes(await reader.readexactly(LENGTH_BYTES))) > MAX_FRAME_BYTES:
            raise OSError(f"a frame of {byte_count=} exceeds {MAX_FRAME_BYTES=}")
        return msgspec.msgpack.decode(await reader.readexactly(byte_count), type=value_type)
    except (EOFError, msgspec.DecodeError) as error:
        raise OSError(f"invalid frame: {error}") from None


def receive_frame(connection: socket.socket, value_type: Any, on_timeout: Callable[[], None]) -> Any:
    """Block until a value arrives. `on_timeout` is called whenever the timeout of `connection` expires."""
    data = b""
    while len(data) < LENGTH_BYTES + int.from_bytes(data[:LENGTH_BYTES]):
        try:
            chunk = connection.recv(1 << 16)
        except TimeoutError:
            on_timeout()
            continue
        if not chunk:
            raise OSError(f"the stream ended after {len(data)} bytes of a frame")
        data += chunk
    return msgspec.msgpack.decode(data[LENGTH_BYTES:], type=value_type)
