"""Compresses the chunks of a chain state against the genesis, which every node holds.

The founders' keys are incompressible, and are most of the state of a large run that has just started or upgraded.
"""

import re
import zlib

import msgspec

from loom_mesh.chain.genesis import Genesis
from loom_mesh.chain.state import STATE_CHUNK_BYTES
from loom_mesh.sync.compression import compress_blob, decompress_blob

MARKER = b"\xff"  # No word size of `compress_blob`. The id of the chunk's first whole founder follows.
ID_BYTES = 4
WINDOW_FOUNDER_COUNT = STATE_CHUNK_BYTES // 128 + 1  # An account has over 128 bytes, and its id is its index.
_PUBLIC_KEY = re.compile(rb"(?=\xc4\x60(.{96}))", re.DOTALL)  # In MessagePack.


class FounderDictionary:
    def __init__(self, genesis: Genesis) -> None:
        self._members = genesis.members
        self._node_ids: dict[bytes, int] = {}

    def compress_chunk(self, chunk: bytes) -> bytes:
        """The result is at most one byte longer than `chunk`."""
        self._node_ids = self._node_ids or {item.identity.public_key: index for index, item in enumerate(self._members)}
        node_ids = (self._node_ids[key] for key in _PUBLIC_KEY.findall(chunk) if key in self._node_ids)
        if (node_id := next(node_ids, None)) is None:
            return compress_blob(chunk)
        compressor = zlib.compressobj(wbits=-zlib.MAX_WBITS, zdict=self._encode_window(node_id))
        data = MARKER + node_id.to_bytes(ID_BYTES) + compressor.compress(chunk) + compressor.flush()
        return min(data, compress_blob(chunk), key=len)

    def decompress_chunk(self, data: bytes, max_bytes: int) -> bytes | None:
        """Return None if `data` is malformed or expands to more than `max_bytes`."""
        if not data.startswith(MARKER):
            return decompress_blob(data, max_bytes)
        window = self._encode_window(int.from_bytes(data[1 : 1 + ID_BYTES]))
        try:
            chunk = zlib.decompressobj(-zlib.MAX_WBITS, window).decompress(data[1 + ID_BYTES :], max_bytes + 1)
        except zlib.error:
            return None
        return chunk if len(chunk) <= max_bytes else None

    def _encode_window(self, node_id: int) -> bytes:
        members = self._members[max(0, node_id - 1) : node_id + WINDOW_FOUNDER_COUNT]
        return msgspec.msgpack.encode([member.identity for member in members])
