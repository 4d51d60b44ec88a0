"""What a node needs to verify any epoch of a retired run, given only the two hashes in its successor's genesis."""

import contextlib
import functools
import itertools
from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from loom_mesh.chain.genesis import Genesis, Predecessor
from loom_mesh.chain.records import Block, Digest, Record, hash_block
from loom_mesh.chain.state import STATE_CHUNK_BYTES
from loom_mesh.chain.transition import ChainError
from loom_mesh.crypto.blob_tree import build_index_blobs, read_chunks, split_chunks
from loom_mesh.crypto.hashing import DIGEST_BYTES, hash_bytes, hash_values
from loom_mesh.crypto.mountain_range import append_leaf, hash_peaks
from loom_mesh.migration.released_archive import ReleasedArchive
from loom_mesh.network.chunks import ChunkKey
from loom_mesh.storage.archive import Archive, decode_value
from loom_mesh.storage.interface import Store
from loom_mesh.stored_runs.genesis_2 import records
from loom_mesh.sync.compression import compress_blob
from loom_mesh.sync.downloads import Channel
from loom_mesh.sync.streams import Stream

SUMMARY_STREAM = Stream.BLOCK
MAX_SUMMARY_BLOB_COUNT = 2048  # Besides those for the members and accounts of its genesis.
MAX_ACCOUNT_BYTES = 512  # As both a founder and an inherited account.
SUMMARY_KEY = "summary"


class _RunSummary(Record, frozen=True):
    genesis: bytes  # Canonically encoded, so that it is verified before it is decoded.
    last_block: Block | None  # None if the run has finalized no epoch.
    history_peaks: tuple[Digest, ...]  # Before `last_block`.


def create_summary(archive: Archive, predecessor: Predecessor) -> bytes | None:
    """Return None if `archive` lacks the epoch that the successor continues."""
    if isinstance(archive, ReleasedArchive):
        return msgspec.msgpack.encode(archive.released_genesis)
    summary = _RunSummary(msgspec.msgpack.encode(archive.rules.genesis, order="deterministic"), None, ())
    with contextlib.suppress(ChainError):
        if epoch := predecessor.epoch:
            peaks = archive.read_state(epoch - 1).history_peaks
            summary = replace(summary, last_block=archive.read_entry(epoch).block, history_peaks=peaks)
        return msgspec.msgpack.encode(summary)
    return None


def verify_summary(data: bytes, predecessor: Predecessor) -> tuple[Genesis, tuple[bytes, ...]] | None:
    """Return the run's genesis and its history peaks at `predecessor.epoch`."""
    summary = decode_value(data, _RunSummary)
    if summary is None or hash_values("genesis", msgspec.Raw(summary.genesis)) != predecessor.run_id:
        return None
    block, peaks = summary.last_block, summary.history_peaks
    if (genesis := decode_value(summary.genesis, Genesis)) is None:
        return None
    if block is None:
        return None if predecessor.epoch else (genesis, (predecessor.run_id,))
    is_valid = (hash_block(block), block.history_root) == (predecessor.block_hash, hash_peaks(peaks))
    return (genesis, append_leaf(peaks, block.epoch, predecessor.block_hash)) if is_valid else None


def verify_released_summary(data: bytes, predecessor: Predecessor) -> records.Genesis | None:
    """The summary of genesis version 2 is the genesis."""
    genesis = decode_value(data, records.Genesis)
    return records.reset_unhashed_fields(genesis) if genesis and genesis.run_id == predecessor.run_id else None


def is_valid_summary(data: bytes, predecessor: Predecessor) -> bool:
    return bool(verify_released_summary(data, predecessor) or verify_summary(data, predecessor))


def read_summary(store: Store) -> bytes:
    return decode_value(store.read_record(SUMMARY_KEY) or b"", bytes) or b""


def split_summary(data: bytes) -> dict[ChunkKey, bytes]:
    """Return the chunks to serve. The key without a digest yields the root of their tree."""
    blobs = [*map(bytes, split_chunks([data], STATE_CHUNK_BYTES)), *build_index_blobs([data], STATE_CHUNK_BYTES)]
    chunks = {ChunkKey(SUMMARY_STREAM, 0, hash_bytes(blob)): compress_blob(blob) for blob in blobs}
    return chunks | {ChunkKey(SUMMARY_STREAM): hash_bytes(blobs[-1])}


class SummaryDownload:
    """One peer names the root, so the download is bounded. The owner verifies the result."""

    def __init__(self, channel: Channel, predecessor: Predecessor, on_done: Callable[[bytes], None]) -> None:
        self._channel, self._on_done = channel, on_done
        self._max_blob_count = (
            MAX_SUMMARY_BLOB_COUNT + len(predecessor.accounts) * MAX_ACCOUNT_BYTES // STATE_CHUNK_BYTES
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
