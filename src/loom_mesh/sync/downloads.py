"""Bulk downloads for a node that is behind: the slices of many epochs, or a snapshot. Both resume from the store."""

from collections import deque
from collections.abc import Callable

from loom_mesh.chain.records import list_part_digests
from loom_mesh.chain.transition import ChainError
from loom_mesh.crypto.blob_tree import parse_index_blob
from loom_mesh.storage.archive import Archive
from loom_mesh.sync.fetcher import BlobFetcher
from loom_mesh.sync.subscriber import ChunkPosition


class SliceDownload:
    """Fetches the missing slices of stored entries in epoch order."""

    def __init__(self, archive: Archive, fetcher: BlobFetcher, on_progress: Callable[[], None]) -> None:
        self._archive, self._fetcher, self._on_progress = archive, fetcher, on_progress
        self._pending: set[bytes] = set()
        self.next_epoch = 1

    def request_slices(self, last_epoch: int, max_pending_count: int) -> None:
        size = self._archive.rules.genesis.plan.delta_part_bytes
        while self.next_epoch <= last_epoch:
            try:
                manifest = self._archive.read_entry(self.next_epoch).manifest
            except ChainError:
                manifest = ()
            for digest in list_part_digests(manifest):
                if digest not in self._pending and self._archive.store.read_blob(digest) is None:
                    if len(self._pending) >= max_pending_count:
                        return
                    self._pending.add(digest)
                    self._fetcher.fetch_blob(digest, size, self._handle_blob)
            self.next_epoch += 1

    def cancel(self) -> None:
        self._fetcher.cancel_fetches(self._handle_blob)
        self._pending.clear()
        self.next_epoch = 1

    def _handle_blob(self, digest: bytes) -> None:
        self._pending.remove(digest)
        self._on_progress()


class SnapshotDownload:
    """Fetches the blob tree under the `weights_root` of a finalized block."""

    def __init__(self, archive: Archive, fetcher: BlobFetcher, epoch: int, on_progress: Callable[[], None]) -> None:
        self._archive, self._fetcher, self._on_progress = archive, fetcher, on_progress
        # Each digest with its position if it is a leaf. Index blobs come first.
        self._queue: deque[tuple[bytes, ChunkPosition | None]] = deque(
            [(archive.read_entry(epoch).block.weights_root, None)]
        )
        self._pending: dict[bytes, ChunkPosition | None] = {}
        self.epoch = epoch
        self.stored_digests: list[bytes] = []

    def is_complete(self) -> bool:
        return not self._queue and not self._pending

    def has_requested_all(self) -> bool:
        return not self._queue and all(self._pending.values())

    def cancel(self) -> None:
        self._fetcher.cancel_fetches(self._handle_blob)

    def request_chunks(self, max_pending_count: int) -> None:
        size = self._archive.rules.genesis.plan.chunk_bytes
        while self._queue and len(self._pending) < max_pending_count:
            digest, position = self._queue.popleft()
            blob = self._archive.store.read_blob(digest)
            if blob is None:
                self._pending[digest] = position
                self._fetcher.fetch_blob(digest, size, self._handle_blob, position)
                continue
            self.stored_digests.append(digest)
            if position is None:
                has_leaves, children = parse_index_blob(blob)
                self._queue += [
                    (child, ChunkPosition(digest, index) if has_leaves else None)
                    for index, child in enumerate(children)
                ]

    def _handle_blob(self, digest: bytes) -> None:
        self._queue.appendleft((digest, self._pending.pop(digest)))
        self._on_progress()
