"""Several short messages to one peer in one datagram. No single message starts with the marker."""

from typing import Annotated

import msgspec

MAX_MESSAGE_COUNT = 16  # Bounds the work that one datagram causes.
_MARKER = b"\xc0"
_DECODER = msgspec.msgpack.Decoder(Annotated[list[bytes], msgspec.Meta(max_length=MAX_MESSAGE_COUNT)])


def join_payloads(payloads: list[bytes]) -> bytes:
    return _MARKER + msgspec.msgpack.encode(payloads)


def split_payload(payload: bytes) -> list[bytes]:
    if not payload.startswith(_MARKER):
        return [payload]
    try:
        payloads: list[bytes] = _DECODER.decode(payload[len(_MARKER) :])
    except msgspec.DecodeError:
        return [payload]
    return payloads
