"""Downloads the chunks of one snapshot into the store. Chunks that an earlier attempt has stored are kept."""

import functools
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple, Protocol

from loom_mesh.crypto.blob_tree import parse_index_blob
from loom_mesh.overlay.effects import JobQueue, Outbox
from loom_mesh.storage.archive import Archive
from loom_mesh.sync.downloads import MAX_PENDING_COUNT, Channel

# Upper bounds on the size of a checkpoint, which limit what a mirror may send before its first check.
_MAX_SNAPSHOT_RATIO = 4  # To the estimate of the storage layout.
_MAX_HEADER_BYTES = 2**20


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


class MirrorStep(NamedTuple):
    blobs: list[bytes]  # Verified.
    stored_count: int  # Of chunks, once `blobs` are stored.
    total_count: int


class SnapshotMirror(Protocol):
    """Whole checkpoints outside the mesh. It is not trusted."""

    @property
    def epochs(self) -> Sequence[int]: ...

    def fetch_blobs(
        self, epoch: int, root: bytes, chunk_bytes: int, max_chunk_count: int, has_blob: Callable[[bytes], bool]
    ) -> Iterator[MirrorStep]:
        """Yield the missing blobs of the tree `root`. A step blocks, and may raise OSError or ValueError."""


class MirrorDownload:
    """Each call of `request_chunks` starts one job: a request to the mirror, or the write of its response.

    The requests have their own queue, so a slow mirror delays no other snapshot. The writes share the queue of the
    deletions, and an abandoned download starts none, so no chunk arrives after its tree has been deleted.
    """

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
        self._outbox, self._store, self._on_progress, self._on_failure = outbox, archive.store, on_progress, on_failure
        self._chunk_bytes = archive.rules.genesis.plan.chunk_bytes
        max_bytes = _MAX_SNAPSHOT_RATIO * archive.layout.snapshot_bytes + _MAX_HEADER_BYTES
        max_chunk_count = 1 + max_bytes // self._chunk_bytes
        self._steps = mirror.fetch_blobs(epoch, root, self._chunk_bytes, max_chunk_count, self._store.has_blob)
        self._unwritten_step: MirrorStep | None = None
        self._is_pending = self._is_complete = False
        self.epoch, self.stored_bytes = epoch, 0

    def is_complete(self) -> bool:
        return self._is_complete

    def request_chunks(self) -> None:
        if self._is_pending or self._is_complete:
            return
        self._is_pending, step, self._unwritten_step = True, self._unwritten_step, None
        if step:
            self._submit_step(JobQueue.SNAPSHOT, functools.partial(self._write_step, step), self._end_write)
        else:
            self._submit_step(JobQueue.MIRROR, lambda: next(self._steps), self._end_request)

    def _submit_step(
        self, queue: JobQueue, job: Callable[[], MirrorStep], on_done: Callable[[MirrorStep], None]
    ) -> None:
        def run_job() -> MirrorStep | str:
            try:
                return job()
            except (OSError, ValueError) as error:
                return str(error)

        def handle_result(result: MirrorStep | str) -> None:
            if isinstance(result, str):
                self._on_failure(self, result)
                return
            self._is_pending = False
            on_done(result)
            self._on_progress()

        self._outbox.submit_job(queue, run_job, handle_result)

    def _end_request(self, step: MirrorStep) -> None:
        self._unwritten_step = step

    def _write_step(self, step: MirrorStep) -> MirrorStep:
        self._store.write_batch({}, step.blobs)
        return step

    def _end_write(self, step: MirrorStep) -> None:
        self._is_complete = step.stored_count == step.total_count
        self.stored_bytes = step.stored_count * self._chunk_bytes
        percent = 100 * step.stored_count // step.total_count
        self._outbox.record_event("mirror_progress", epoch=self.epoch, percent=percent)
