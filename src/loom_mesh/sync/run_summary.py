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
from loom_mesh.migration.released_archive import ReleasedArchive, ReleasedLedger
from loom_mesh.network.chunks import ChunkKey
from loom_mesh.storage.archive import Archive, decode_value
from loom_mesh.sync.compression import compress_blob
from loom_mesh.sync.downloads import Channel
from loom_mesh.sync.streams import Stream

SUMMARY_STREAM = Stream.BLOCK
MAX_SUMMARY_BLOB_COUNT = 2048  # Enough for a genesis with 20,000 founders, or about 10,000 entries of version 2.


class _RunSummary(Record, frozen=True):
    genesis: bytes  # Canonically encoded, so that it is verified before it is decoded.
    last_block: Block | None  # None if the run has finalized no epoch.
    history_peaks: tuple[Digest, ...]  # Before `last_block`.


def create_summary(archive: Archive, predecessor: Predecessor) -> bytes | None:
    """Return None if `archive` lacks the epoch that the successor continues."""
    if isinstance(archive, ReleasedArchive):
        data = msgspec.msgpack.encode(replace(archive.ledger, entries=archive.ledger.entries[: predecessor.epoch]))
        return data if len(split_summary(data)) <= MAX_SUMMARY_BLOB_COUNT else None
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


def decode_released_ledger(data: bytes, predecessor: Predecessor) -> ReleasedLedger | None:
    """The summary of genesis version 2 is the ledger. This checks only its first and last hash."""
    ledger = decode_value(data, ReleasedLedger)
    hashes = ledger and (ledger.genesis.run_id, ledger.compute_last_hash())
    return ledger if hashes == (predecessor.run_id, predecessor.block_hash) else None


def is_valid_summary(data: bytes, predecessor: Predecessor) -> bool:
    """It can take a minute."""
    ledger = decode_released_ledger(data, predecessor)
    return ledger.verify_entries() if ledger else verify_summary(data, predecessor) is not None


def split_summary(data: bytes) -> dict[ChunkKey, bytes]:
    """Return the chunks to serve. The key without a digest yields the root of their tree."""
    blobs = [*map(bytes, split_chunks([data], STATE_CHUNK_BYTES)), *build_index_blobs([data], STATE_CHUNK_BYTES)]
    chunks = {ChunkKey(SUMMARY_STREAM, 0, hash_bytes(blob)): compress_blob(blob) for blob in blobs}
    return chunks | {ChunkKey(SUMMARY_STREAM): hash_bytes(blobs[-1])}


class SummaryDownload:
    """One peer names the root, so the download is bounded. The owner verifies the result."""

    def __init__(self, channel: Channel, on_done: Callable[[bytes], None]) -> None:
        self._channel, self._on_done = channel, on_done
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
            if next(read_counts) > MAX_SUMMARY_BLOB_COUNT or not self._blobs[digest]:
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
