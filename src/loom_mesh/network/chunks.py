"""The messages of the chunk transfer. See overlay/resolver.py."""

from enum import IntEnum
from typing import Annotated

from msgspec import Meta

from loom_mesh.chain.records import Index, OptionalDigest, Record

FIRST_EXCHANGE_STREAM = 8  # Lower streams belong to catch-up.
MERGE_INPUT_STREAM = 2**16 - 1  # For audits. It is above all streams of the exchange.
MAX_LEASE_LENGTH = 16


class ChunkKey(Record, frozen=True, omit_defaults=True):
    """The chunks of one stream have the same holders. `digest` selects among those with equal `index`."""

    stream: Index
    index: Index = 0
    digest: OptionalDigest = b""


class ChunkAction(IntEnum):
    QUERY = 0  # Offer the chunk once it can be sent.
    SEND = 1  # Send it now, or refuse and treat this as a query.
    CANCEL = 2


class ChunkRequest(Record, frozen=True, tag=50):
    key: ChunkKey
    action: ChunkAction


class ChunkLease(Record, frozen=True, omit_defaults=True, tag=51):
    """A standing request for `length` consecutive indices from `key`. It replaces the end of an earlier lease.

    A holder that accepts it returns it with `is_confirmation`.
    """

    key: ChunkKey
    length: Annotated[int, Meta(ge=0, le=MAX_LEASE_LENGTH)]
    is_confirmation: bool = False


class ChunkStatus(Record, frozen=True, tag=52):
    """An offer, or the refusal of a request."""

    key: ChunkKey
    is_available: bool


class Chunk(Record, frozen=True, tag=53):
    key: ChunkKey
    data: bytes
