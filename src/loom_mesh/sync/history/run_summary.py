"""What a node needs to verify any epoch of a retired run, given only the two hashes in its successor's genesis."""

import contextlib
import functools
import itertools
from collections.abc import Callable
from typing import NamedTuple

import msgspec

from loom_mesh.audit.run_readers import open_identified_run
from loom_mesh.chain.records import Digest
from loom_mesh.chain.state import STATE_CHUNK_BYTES
from loom_mesh.crypto.blob_tree import build_index_blobs, read_chunks, split_chunks
from loom_mesh.crypto.hashing import DIGEST_BYTES, hash_bytes
from loom_mesh.crypto.mountain_range import append_leaf, hash_peaks
from loom_mesh.crypto.signatures import BLS, SignatureScheme
from loom_mesh.errors import ChainError
from loom_mesh.network.chunks import ChunkKey
from loom_mesh.storage.archive import decode_value
from loom_mesh.storage.interface import Store
from loom_mesh.stored_runs.interface import RunLink, RunReader
from loom_mesh.sync.compression import compress_blob
from loom_mesh.sync.downloads import Channel
from loom_mesh.sync.streams import Stream

SUMMARY_STREAM = Stream.BLOCK
MAX_SUMMARY_BLOB_COUNT = 2048  # Besides those for the members and accounts of its genesis.
MAX_ACCOUNT_BYTES = 512  # As both a founder and an inherited account.
SUMMARY_KEY = "summary"


_NIL = msgspec.Raw(msgspec.msgpack.encode(None))


class _RunSummary(msgspec.Struct, frozen=True, array_like=True):
    """The stores of earlier releases hold it too, so it cannot change."""

    genesis: bytes  # Canonically encoded, so that it is verified before it is decoded.
    last_block: msgspec.Raw = _NIL  # Nil if the run has finalized no epoch, or has no state roots.
    history_peaks: tuple[Digest, ...] = ()  # Before `last_block`.


class OpenedRun(NamedTuple):
    reader: RunReader
    history_peaks: tuple[bytes, ...]  # At the epoch that the successor continues.


def create_summary(reader: RunReader, end: RunLink) -> bytes | None:
    """Return None if the store of `reader` lacks the epoch that the successor continues."""
    summary = _RunSummary(msgspec.msgpack.encode(reader.genesis, order="deterministic"))
    with contextlib.suppress(ChainError):
        if end.epoch and reader.header.has_state_roots:
            parent, entry = reader.resume_verifier(end.epoch - 1), reader.read_entry(end.epoch)
            if parent.block_hash != entry.parent_hash:
                return None
            summary = _RunSummary(summary.genesis, msgspec.Raw(entry.encoded_block), parent.history_peaks)
        return msgspec.msgpack.encode(summary)
    return None


def open_summary(data: bytes, end: RunLink, store: Store, scheme: SignatureScheme = BLS) -> OpenedRun | None:
    """Return None unless `data` describes the run that `end` names."""
    try:
        summary = decode_value(data, _RunSummary) or _RunSummary(data)  # Release 0.3.0 stored a bare genesis too.
    except RecursionError:  # `last_block` has no type that bounds its depth.
        return None
    if (reader := open_identified_run(summary.genesis, end.run_id, store, scheme)) is None:
        return None
    if not reader.header.has_state_roots:
        return OpenedRun(reader, ())
    if not end.epoch:
        return OpenedRun(reader, (end.run_id,))
    block, peaks = bytes(summary.last_block), summary.history_peaks
    if hash_bytes(block) != end.block_hash or reader.decode_block_roots(block).history_root != hash_peaks(peaks):
        return None
    return OpenedRun(reader, append_leaf(peaks, end.epoch, end.block_hash))


def read_summary(store: Store) -> bytes:
    return decode_value(store.read_record(SUMMARY_KEY) or b"", bytes) or b""


def split_summary(data: bytes) -> dict[ChunkKey, bytes]:
    """Return the chunks to serve. The key without a digest yields the root of their tree."""
    blobs = [*map(bytes, split_chunks([data], STATE_CHUNK_BYTES)), *build_index_blobs([data], STATE_CHUNK_BYTES)]
    chunks = {ChunkKey(SUMMARY_STREAM, 0, hash_bytes(blob)): compress_blob(blob) for blob in blobs}
    return chunks | {ChunkKey(SUMMARY_STREAM): hash_bytes(blobs[-1])}


class SummaryDownload:
    """One peer names the root, so the download is bounded. The owner verifies the result."""

    def __init__(self, channel: Channel, predecessor: RunLink, on_done: Callable[[bytes], None]) -> None:
        self._channel, self._on_done = channel, on_done
        self._max_blob_count = (
            MAX_SUMMARY_BLOB_COUNT + predecessor.account_count * MAX_ACCOUNT_BYTES // STATE_CHUNK_BYTES
        )
        self._blobs: dict[bytes, bytes] = {}
        self._source = self._failed_source = self._root = b""
        self.idle_tick_count = 0  # The owner increments it.

    def start(self) -> None:
        """An attempt keeps the blobs of the previous one if its source names the same root."""
        self.cancel()
        self._channel.fetch_chunk(0, b"", DIGEST_BYTES, self._accept_root)

    def cancel(self) -> None:
        self._channel.cancel_fetches()
        self._failed_source, self._source = self._source, b""  # For one attempt, since it may be the only holder.

    def reject_result(self) -> None:
        self._channel.exclude_source(self._source)
        self.start()

    def _accept_root(self, source: bytes, root: bytes) -> bool:
        if is_accepted := len(root) == DIGEST_BYTES and source != self._failed_source:
            self._blobs = self._blobs if root == self._root else {}
            self._source, self._root = source, root
            self._continue_download()
        return is_accepted

    def _add_blob(self, digest: bytes, blob: bytes) -> None:
        self._blobs[digest], self.idle_tick_count = blob, 0
        self._continue_download()

    def _continue_download(self) -> None:
        read_counts = itertools.count(1)

        def read_blob(digest: bytes) -> bytes:
            if next(read_counts) > self._max_blob_count or not self._blobs[digest]:
                raise ValueError("the tree is too large, or has an empty blob")
            return self._blobs[digest]

        try:
            data = b"".join(read_chunks(self._root, read_blob))
        except KeyError as error:
            (digest,) = error.args
            self._channel.fetch_blob(0, digest, STATE_CHUNK_BYTES, functools.partial(self._add_blob, digest))
            return
        except (ValueError, RecursionError):
            data = b""
        self._on_done(data)
