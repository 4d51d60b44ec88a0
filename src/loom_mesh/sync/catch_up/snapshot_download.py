"""Downloads the chunks of one snapshot into the store. Chunks that an earlier attempt has stored are kept."""

import functools
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from typing import Protocol

from loom_mesh.crypto.blob_tree import parse_index_blob
from loom_mesh.overlay.effects import JobQueue, Outbox
from loom_mesh.storage.archive import Archive
from loom_mesh.storage.interface import Store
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


class SnapshotMirror(Protocol):
    """Whole checkpoints outside the mesh. It is not trusted."""

    @property
    def epochs(self) -> Sequence[int]: ...

    def copy_chunks(self, epoch: int, root: bytes, chunk_bytes: int, store: Store) -> Iterator[tuple[int, int]]:
        """Store the missing blobs of the tree `root`, and yield the stored and the total number of chunks.

        Each step blocks, and raises OSError or ValueError if the mirror fails.
        """


class MirrorDownload:
    """Runs one step of a mirror's download as a job, for each call of `request_chunks`."""

    def __init__(
        self,
        outbox: Outbox,
        archive: Archive,
        mirror: SnapshotMirror,
        epoch: int,
        root: bytes,
        on_progress: Callable[[], None],
        on_failure: Callable[["MirrorDownload", str], None],
    ) -> None:
        self._outbox, self._on_progress, self._on_failure = outbox, on_progress, on_failure
        self._chunk_bytes = archive.rules.genesis.plan.chunk_bytes
        self._steps = mirror.copy_chunks(epoch, root, self._chunk_bytes, archive.store)
        self._is_pending = self._is_complete = False
        self.epoch, self.stored_bytes = epoch, 0

    def is_complete(self) -> bool:
        return self._is_complete

    def request_chunks(self) -> None:
        if not (self._is_pending or self._is_complete):
            self._is_pending = True
            self._outbox.submit_job(JobQueue.SNAPSHOT, self._run_step, self._end_step)

    def _run_step(self) -> tuple[int, int] | str:
        try:
            return next(self._steps)
        except (OSError, ValueError) as error:
            return str(error)

    def _end_step(self, result: tuple[int, int] | str) -> None:
        if isinstance(result, str):
            self._on_failure(self, result)
            return
        stored_count, total_count = result
        self._is_pending, self._is_complete = False, stored_count == total_count
        self.stored_bytes = stored_count * self._chunk_bytes
        self._outbox.record_event("mirror_progress", epoch=self.epoch, percent=100 * stored_count // total_count)
        self._on_progress()
