"""Reads the chunks of catch-up from the archive. A query and its request read the same chunk, so a few are cached."""

import contextlib
import functools

import msgspec

from loom_mesh.chain.light_client import CertifiedBlock
from loom_mesh.chain.state import STATE_CHUNK_BYTES
from loom_mesh.crypto.blob_tree import build_index_blobs, split_chunks
from loom_mesh.crypto.hashing import hash_bytes
from loom_mesh.errors import ChainError
from loom_mesh.network.chunks import ChunkKey
from loom_mesh.storage.archive import Archive, read_required_blob, read_state_record
from loom_mesh.sync.compression import compress_blob
from loom_mesh.sync.founder_dictionary import FounderDictionary
from loom_mesh.sync.history.ledger_replica import LedgerReplica
from loom_mesh.sync.history.live_replica import LiveReplica
from loom_mesh.sync.streams import Stream

MAX_ANCESTOR_COUNT = 64
MAX_MEASURED_BLOB_BYTES = 8192  # Compression takes 25 ms per MiB, so a query for a larger blob must not cause it.


class ReplicaChunkSource:
    """Serves entries, blobs and the chunks of states."""

    def __init__(self, replica: LedgerReplica) -> None:
        self._replica = replica
        self._read_cached_chunk = functools.lru_cache(maxsize=8)(self._encode_chunk)
        self._read_state_blobs = functools.lru_cache(maxsize=4)(self._split_state)

    def read_chunk(self, key: ChunkKey) -> bytes | None:
        try:
            return self._read_cached_chunk(key)
        except ChainError:
            return None

    def estimate_size(self, key: ChunkKey) -> int | None:
        store, max_bytes = self._replica.store, self._replica.chunk_bytes
        if max_bytes > MAX_MEASURED_BLOB_BYTES and key.digest and key.stream not in (Stream.BLOCK, Stream.STATE):
            if store.has_blob(key.digest):
                return max_bytes if key.stream == Stream.SNAPSHOT else self._replica.layout.part_bytes
            return max_bytes if key.stream == Stream.SNAPSHOT and key.index in store.list_snapshots() else None
        data = self.read_chunk(key)
        return None if data is None else len(data)

    def _encode_chunk(self, key: ChunkKey) -> bytes:
        store, epoch = self._replica.store, key.index
        if not key.digest:
            return self._replica.read_served_entry(epoch)
        is_state_chunk = key.stream == Stream.STATE and not store.has_blob(key.digest)
        blob = self._read_state_blobs(epoch - 1).get(key.digest) if is_state_chunk else None
        return self._compress_blob(key, blob or read_required_blob(store, epoch, key.digest))

    def _compress_blob(self, key: ChunkKey, blob: bytes) -> bytes:
        return compress_blob(blob)

    def _split_state(self, epoch: int) -> dict[bytes, bytes]:
        buffers = [read_state_record(self._replica.store, epoch)]
        blobs = [*map(bytes, split_chunks(buffers, STATE_CHUNK_BYTES)), *build_index_blobs(buffers, STATE_CHUNK_BYTES)]
        return {hash_bytes(blob): blob for blob in blobs}


class ChunkSource(ReplicaChunkSource):
    """Also serves the blocks that a skip needs."""

    def __init__(self, archive: Archive) -> None:
        super().__init__(LiveReplica(archive))
        self._archive, self._founders = archive, FounderDictionary(archive.rules.genesis)

    def _compress_blob(self, key: ChunkKey, blob: bytes) -> bytes:
        return self._founders.compress_chunk(blob) if key.stream == Stream.STATE else compress_blob(blob)

    def _encode_chunk(self, key: ChunkKey) -> bytes:
        if key.stream != Stream.BLOCK:
            return super()._encode_chunk(key)
        if key.digest:
            return self._encode_ancestors(key.index)
        entry = self._archive.read_entry(key.index)
        return msgspec.msgpack.encode(CertifiedBlock(entry.block, entry.certificate))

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
