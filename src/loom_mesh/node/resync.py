"""Chooses between deltas and a snapshot when the weights are behind the ledger."""

import contextlib
from collections.abc import Callable

from loom_mesh.chain.checkpoints import Tip
from loom_mesh.chain.transition import ChainError
from loom_mesh.gossip.context import NodeContext
from loom_mesh.node.environment import Environment, JobQueue
from loom_mesh.storage.archive import Archive
from loom_mesh.storage.interface import StorageError
from loom_mesh.sync.batches import get_max_round_seconds
from loom_mesh.sync.downloads import SliceDownload, SnapshotDownload
from loom_mesh.sync.service import SyncService

MAX_PENDING_CHUNKS = 1024
MAX_PENDING_PARTS = 256
SNAPSHOT_TIMEOUT_WINDOWS = 8  # Without a chunk or an entry for this long, deltas are used until the next entry.
TRANSFERRED_SNAPSHOT_SHARE = 0.35  # After compression. It only chooses between a snapshot and deltas.


class Resync:
    def __init__(
        self,
        context: NodeContext,
        environment: Environment,
        archive: Archive,
        sync: SyncService,
        checkpoint_bytes: int,
        on_snapshot: Callable[[Tip | None], None],
    ) -> None:
        """`on_snapshot` receives the downloaded snapshot, or None if the node must use deltas after all."""
        self._context, self._environment, self._archive = context, environment, archive
        self._ledger, self._fetcher, self._on_snapshot = sync.ledger, sync.fetcher, on_snapshot
        self._checkpoint_bytes = checkpoint_bytes
        self._slices = SliceDownload(archive, sync.fetcher, self._handle_progress)
        self._snapshot: SnapshotDownload | None = None
        self._is_loading_snapshot = self._has_snapshot_failed = False
        self._progress_time, self._progress_epoch, self._is_snapshot_overdue = context.clock.time(), 0, False

    def continue_download(self) -> bool:
        """Request more of what the ledger is ahead by. Return whether deltas should be applied meanwhile."""
        tip_epoch, latest_epoch = self._context.state.epoch, self._ledger.state.epoch
        if self._is_loading_snapshot:
            return False
        self._check_snapshot_timeout()
        snapshot_epoch = self._select_snapshot(latest_epoch)
        if snapshot_epoch is not None:
            self._discard_snapshot()
            self._slices.cancel()
        if self._snapshot is None:
            if snapshot_epoch != self._select_snapshot(max(latest_epoch, self._ledger.reported_epoch)):
                return False  # Entries that are still to come change the choice.
            if snapshot_epoch is not None:
                self._snapshot = SnapshotDownload(self._archive, self._fetcher, snapshot_epoch, self._handle_progress)
                self._ledger.fetcher.subscriber.snapshot_epoch = snapshot_epoch
        if (snapshot := self._snapshot) is None:
            self._request_slices(tip_epoch + 2)  # The block assembler fetches the next epoch.
            return True
        snapshot.request_chunks(MAX_PENDING_CHUNKS)
        if snapshot.has_requested_all():
            self._request_slices(snapshot.epoch + 1)
        if snapshot.is_complete():
            self._is_loading_snapshot = True
            self._environment.jobs.submit_job(
                JobQueue.SNAPSHOT, lambda: self._load_snapshot(snapshot.epoch), self._end_snapshot
            )
        return False

    def _request_slices(self, first_epoch: int) -> None:
        self._slices.next_epoch = max(self._slices.next_epoch, first_epoch)
        self._slices.request_slices(self._ledger.state.epoch, MAX_PENDING_PARTS)

    def _check_snapshot_timeout(self) -> None:
        """Peers may all lack a snapshot, and in a paused or finished run no later one replaces it."""
        now, timeout = self._context.clock.time(), SNAPSHOT_TIMEOUT_WINDOWS * get_max_round_seconds(self._context.plan)
        if self._progress_epoch != self._ledger.state.epoch:
            self._progress_time, self._progress_epoch, self._is_snapshot_overdue = now, self._ledger.state.epoch, False
        elif self._snapshot and now - self._progress_time > max(timeout, 2 * self._context.timing.latency_seconds):
            self._snapshot.cancel()  # Its chunks stay in the store, so the download can resume.
            self._slices.cancel()
            self._snapshot, self._is_snapshot_overdue = None, True

    def _select_snapshot(self, latest_epoch: int) -> int | None:
        """Return the epoch of the last snapshot up to `latest_epoch`, if starting it leaves the least to download."""
        plan, epoch = self._context.plan, self._archive.get_served_snapshot_epoch(latest_epoch)
        if self._snapshot:
            base_epoch, snapshot_bytes = self._snapshot.epoch, len(self._snapshot.stored_digests) * plan.chunk_bytes
        else:
            base_epoch, snapshot_bytes = self._context.state.epoch, self._checkpoint_bytes
        delta_bytes = (epoch - base_epoch) * plan.exchange.delta_bytes
        is_available = not (self._has_snapshot_failed or self._is_snapshot_overdue)
        return epoch if delta_bytes > TRANSFERRED_SNAPSHOT_SHARE * snapshot_bytes and is_available else None

    def _handle_progress(self) -> None:
        self._progress_time = self._context.clock.time()
        if self._ledger.state.epoch > self._context.state.epoch:
            self._ledger.extend_allowance()
            self.continue_download()

    def _load_snapshot(self, epoch: int) -> Tip | StorageError | None:
        try:
            tip = self._archive.read_snapshot(self._environment.learner, epoch)
            self._archive.write_snapshot(self._environment.learner, tip)
        except StorageError as error:
            return error
        except ChainError:
            return None
        return tip

    def _discard_snapshot(self) -> None:
        if self._snapshot:
            self._snapshot.cancel()
            with contextlib.suppress(StorageError):
                self._archive.store.delete_blobs(self._snapshot.stored_digests)
        self._snapshot, self._ledger.fetcher.subscriber.snapshot_epoch = None, 0

    def _end_snapshot(self, tip: Tip | StorageError | None) -> None:
        if isinstance(tip, StorageError):  # The next poll loads it again. Few peers hold the deltas of a long chain.
            self._context.report_storage_error(tip)
            self._is_loading_snapshot = False
            return
        self._discard_snapshot()
        if tip is None:
            self._slices.cancel()
        self._is_loading_snapshot, self._has_snapshot_failed = False, tip is None
        self._on_snapshot(tip)
