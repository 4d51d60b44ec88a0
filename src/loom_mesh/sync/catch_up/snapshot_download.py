"""Downloads the chunks of one snapshot into the store. Chunks that an earlier attempt has stored are kept."""

import functools
from collections import deque
from collections.abc import Callable

from loom_mesh.crypto.blob_tree import parse_index_blob
from loom_mesh.overlay.effects import Outbox
from loom_mesh.storage.archive import Archive
from loom_mesh.sync.downloads import MAX_PENDING_COUNT, Channel


class SnapshotDownload:
    def __init__(
        self,
        outbox: Outbox,
        archive: Archive,
        channel: Channel,
        epoch: int,
        root: bytes,
        on_progress: Callable[[], None],
    ) -> None:
        self._outbox, self._store, self._channel, self._on_progress = outbox, archive.store, channel, on_progress
        self._chunk_bytes = archive.rules.genesis.plan.chunk_bytes
        self.epoch, self.root = epoch, root
        self._queue = deque([(self.root, False)])  # Each digest, and whether it is a leaf.
        self._pending: dict[bytes, bool] = {}  # The same, from the request until the blob is synced.
        self.stored_bytes = 0

    def is_complete(self) -> bool:
        return not (self._queue or self._pending)

    def request_chunks(self) -> None:
        while self._queue and len(self._pending) < MAX_PENDING_COUNT:
            digest, is_leaf = self._queue.popleft()
            if digest in self._pending or (is_leaf and self._store.has_blob(digest)):
                self.stored_bytes += self._chunk_bytes
            elif not is_leaf and (blob := self._store.read_blob(digest)):
                self._queue_children(blob)
            else:
                self._pending[digest] = is_leaf
                store_blob = functools.partial(self._store_blob, digest)
                self._channel.fetch_blob(self.epoch, digest, self._chunk_bytes, store_blob)

    def _queue_children(self, index_blob: bytes) -> None:
        has_leaves, digests = parse_index_blob(index_blob)
        self._queue.extend((digest, has_leaves) for digest in digests)

    def _store_blob(self, digest: bytes, blob: bytes) -> None:
        def handle_synced() -> None:
            if self._pending.pop(digest):
                self.stored_bytes += len(blob)
            else:
                self._queue_children(blob)
            self._on_progress()

        self._outbox.write_values({}, [blob], handle_synced)
