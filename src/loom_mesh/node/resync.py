"""Chooses between deltas and a snapshot when the weights are behind the ledger, and back-fills skipped history."""

import contextlib
from collections.abc import Callable

from loom_mesh.chain.checkpoints import Tip
from loom_mesh.chain.transition import ChainError
from loom_mesh.gossip.context import NodeContext
from loom_mesh.node.environment import Environment, JobQueue
from loom_mesh.storage.archive import Archive
from loom_mesh.storage.interface import StorageError
from loom_mesh.sync.downloads import SliceDownload, SnapshotDownload
from loom_mesh.sync.fetcher import BlobFetcher
from loom_mesh.sync.ledger import Ledger

MAX_PARALLEL_FETCHES = 96
FETCHES_PER_PEER = 2  # A peer serves only while its uplink is idle, so requests must already be queued there.
BACKFILL_SCAN_EPOCHS = 3  # Per finalization.
SNAPSHOT_TIMEOUT_WINDOWS = 8  # Without a chunk or an entry for this long, deltas are used until the next entry.


class Resync:
    def __init__(
        self,
        context: NodeContext,
        environment: Environment,
        archive: Archive,
        ledger: Ledger,
        fetcher: BlobFetcher,
        checkpoint_bytes: int,
        on_snapshot: Callable[[Tip | None], None],
    ) -> None:
        """`on_snapshot` receives the downloaded snapshot, or None if the node must use deltas after all."""
        self._context, self._environment, self._archive = context, environment, archive
        self._ledger, self._fetcher, self._on_snapshot = ledger, fetcher, on_snapshot
        self._checkpoint_bytes = checkpoint_bytes
        self._slices = SliceDownload(archive, fetcher, self._handle_progress)
        self._snapshot: SnapshotDownload | None = None
        self._is_loading_snapshot = self._has_snapshot_failed = False
        self._progress_time, self._progress_epoch, self._is_snapshot_overdue = context.clock.time(), 0, False
        self._backfill = SliceDownload(archive, fetcher, lambda: None)
        self._backfill.next_epoch = context.random.randint(1, max(1, context.state.epoch))

    def continue_download(self) -> bool:
        """Request more of what the ledger is ahead by. Return whether deltas should be applied meanwhile."""
        interval = self._context.config.snapshot_interval_epochs
        tip_epoch, latest_epoch = self._context.state.epoch, self._ledger.state.epoch
        fetch_count = min(MAX_PARALLEL_FETCHES, FETCHES_PER_PEER * len(self._ledger.state.assignments[-1].relays))
        if self._is_loading_snapshot:
            return False
        if self._snapshot and latest_epoch >= self._snapshot.epoch + self._archive.served_snapshot_count * interval:
            self._end_snapshot(None)  # Its holders have deleted it: this mesh cannot serve one in time.
            return False
        self._check_snapshot_timeout()
        if self._snapshot is None:
            snapshot_epoch = self._select_snapshot(latest_epoch)
            if snapshot_epoch != self._select_snapshot(max(latest_epoch, self._ledger.reported_epoch)):
                return False  # Entries that are still to come change the choice.
            if snapshot_epoch is None:
                self._slices.next_epoch = max(self._slices.next_epoch, tip_epoch + 2)
                self._slices.request_slices(latest_epoch, fetch_count)
                return True
            self._snapshot = SnapshotDownload(self._archive, self._fetcher, snapshot_epoch, self._handle_progress)
        snapshot = self._snapshot
        snapshot.request_chunks(fetch_count)
        if snapshot.is_complete():
            self._is_loading_snapshot = True
            self._environment.jobs.submit_job(
                JobQueue.SNAPSHOT, lambda: self._load_snapshot(snapshot.epoch), self._end_snapshot
            )
        return False

    def backfill_history(self) -> None:
        """Scan the history in a cycle for a slice that is corrupt or that a snapshot skipped, and fetch it."""
        epoch = self._context.state.epoch
        if self._backfill.next_epoch >= epoch:
            self._backfill.next_epoch = 1
        last_epoch = min(epoch, self._backfill.next_epoch + BACKFILL_SCAN_EPOCHS - 1)
        self._backfill.request_slices(last_epoch, 1, is_backfill=True)

    def _check_snapshot_timeout(self) -> None:
        """Peers may all lack a snapshot, and in a paused or finished run no later one replaces it."""
        now, timeout = self._context.clock.time(), SNAPSHOT_TIMEOUT_WINDOWS * self._context.plan.nominal_epoch_seconds
        if self._progress_epoch != self._ledger.state.epoch:
            self._progress_time, self._progress_epoch, self._is_snapshot_overdue = now, self._ledger.state.epoch, False
        elif self._snapshot and now - self._progress_time > max(timeout, 2 * self._context.timing.latency_seconds):
            self._snapshot.cancel()  # Its chunks stay in the store, so the download can resume.
            self._snapshot, self._is_snapshot_overdue = None, True

    def _select_snapshot(self, latest_epoch: int) -> int | None:
        """Return the epoch of the last snapshot up to `latest_epoch`, if it is smaller than the deltas it replaces."""
        context = self._context
        epoch = latest_epoch - latest_epoch % context.config.snapshot_interval_epochs
        delta_bytes = (epoch - context.state.epoch) * context.plan.group_count * context.plan.delta_slice_bytes
        is_available = not (self._has_snapshot_failed or self._is_snapshot_overdue)
        return epoch if delta_bytes > self._checkpoint_bytes and is_available else None

    def _handle_progress(self) -> None:
        self._progress_time = self._context.clock.time()
        if self._ledger.state.epoch > self._context.state.epoch:
            # The download counts against the epochs that it covers, not against the current window.
            self._context.transport.start_window()
            self.continue_download()

    def _load_snapshot(self, epoch: int) -> Tip | None:
        try:
            tip = self._archive.read_snapshot(self._environment.learner, epoch)
            self._archive.write_snapshot(self._environment.learner, tip)
        except (ChainError, StorageError):
            return None
        return tip

    def _end_snapshot(self, tip: Tip | None) -> None:
        if self._snapshot:
            self._snapshot.cancel()
            with contextlib.suppress(StorageError):
                self._archive.store.delete_blobs(self._snapshot.stored_digests)
        self._snapshot, self._is_loading_snapshot, self._has_snapshot_failed = None, False, tip is None
        self._on_snapshot(tip)
