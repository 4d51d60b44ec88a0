"""Reads the chunks of catch-up from the archive. A query and its request read the same chunk, so a few are cached."""

import contextlib
import functools

import msgspec

from loom_mesh.chain.light_client import CertifiedBlock
from loom_mesh.chain.state import STATE_CHUNK_BYTES
from loom_mesh.chain.transition import ChainError
from loom_mesh.crypto.blob_tree import build_index_blobs, split_chunks
from loom_mesh.crypto.hashing import hash_bytes
from loom_mesh.migration.released_archive import ReleasedArchive
from loom_mesh.network.chunks import ChunkKey
from loom_mesh.storage.archive import Archive
from loom_mesh.sync.compression import compress_blob
from loom_mesh.sync.entries import pack_entry
from loom_mesh.sync.streams import Stream

MAX_ANCESTOR_COUNT = 64
MAX_MEASURED_BLOB_BYTES = 8192  # Compression takes 25 ms per MiB, so a query for a larger blob must not cause it.


class ChunkSource:
    def __init__(self, archive: Archive) -> None:
        self._archive = archive
        self._read_cached_chunk = functools.lru_cache(maxsize=8)(self._encode_chunk)
        self._read_state_blobs = functools.lru_cache(maxsize=4)(self._split_state)

    def read_chunk(self, key: ChunkKey) -> bytes | None:
        try:
            return self._read_cached_chunk(key)
        except ChainError:
            return None

    def estimate_size(self, key: ChunkKey) -> int | None:
        archive = self._archive
        max_bytes = archive.rules.genesis.plan.chunk_bytes
        if max_bytes > MAX_MEASURED_BLOB_BYTES and key.digest and key.stream not in (Stream.BLOCK, Stream.STATE):
            if archive.store.has_blob(key.digest):
                return max_bytes if key.stream == Stream.SNAPSHOT else archive.layout.part_bytes
            return max_bytes if key.stream == Stream.SNAPSHOT and key.index in archive.store.list_snapshots() else None
        data = self.read_chunk(key)
        return None if data is None else len(data)

    def _encode_chunk(self, key: ChunkKey) -> bytes:
        archive, epoch = self._archive, key.index
        if key.stream == Stream.BLOCK and key.digest:
            return self._encode_ancestors(epoch)
        if key.stream == Stream.BLOCK:
            entry = archive.read_entry(epoch)
            return msgspec.msgpack.encode(CertifiedBlock(entry.block, entry.certificate))
        if not key.digest and isinstance(archive, ReleasedArchive):
            return msgspec.msgpack.encode(archive.read_released_entry(epoch))
        if not key.digest:
            return pack_entry(archive.read_entry(epoch))
        is_state_chunk = key.stream == Stream.STATE and not archive.store.has_blob(key.digest)
        blob = self._read_state_blobs(epoch - 1).get(key.digest) if is_state_chunk else None
        return compress_blob(blob or archive.read_blob(epoch, key.digest))

    def _encode_ancestors(self, epoch: int) -> bytes:
        blocks = [self._archive.read_entry(epoch).block]
        byte_count = len(msgspec.msgpack.encode(blocks)) + 2  # The header of a long array has two more bytes.
        with contextlib.suppress(ChainError):
            while len(blocks) < MAX_ANCESTOR_COUNT:
                block = self._archive.read_entry(epoch - len(blocks)).block
                byte_count += len(msgspec.msgpack.encode(block))
                if byte_count > self._archive.rules.genesis.plan.chunk_bytes:
                    break
                blocks.append(block)
        return msgspec.msgpack.encode(blocks)

    def _split_state(self, epoch: int) -> dict[bytes, bytes]:
        buffers = [self._archive.read_encoded_state(epoch)]
        blobs = [*map(bytes, split_chunks(buffers, STATE_CHUNK_BYTES)), *build_index_blobs(buffers, STATE_CHUNK_BYTES)]
        return {hash_bytes(blob): blob for blob in blobs}
