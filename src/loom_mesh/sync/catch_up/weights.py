"""Brings the weights up to the ledger, from the base that leaves the least to download: the tip or a snapshot.

A snapshot comes from peers, or from a mirror until that fails.
If the block after the tip adopts weights that this node cannot recompute, it downloads those too.
"""

import contextlib
import functools
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from loom_mesh.chain.checkpoints import Tip
from loom_mesh.chain.records import AdoptWeights, list_part_digests
from loom_mesh.chain.state import ChainState
from loom_mesh.crypto.blob_tree import read_chunks
from loom_mesh.errors import ChainError
from loom_mesh.learning.interface import Learner
from loom_mesh.overlay.effects import Effect, JobQueue, Outbox, StorageFailed
from loom_mesh.storage.archive import Archive
from loom_mesh.storage.interface import StorageError
from loom_mesh.sync.catch_up.ledger import MAX_REGISTRATION_LAG_EPOCHS, Ledger
from loom_mesh.sync.catch_up.snapshot_download import MirrorDownload, SnapshotDownload, SnapshotMirror
from loom_mesh.sync.downloads import MAX_PENDING_COUNT, Channel
from loom_mesh.sync.fetcher import BlobFetcher

DOWNLOADS_KEY = "snapshot_downloads"
COMPRESSED_SNAPSHOT_SHARE = 0.6
MIRROR_SNAPSHOT_SHARE = 0.06  # No traffic cap limits a mirror, so it is about ten times as fast as peers.
CURRENT_BASE_DISCOUNT = 0.5  # A switch discards the chunks in flight, and the servers' pins.
FAILURE_COST_FACTOR = 4.0  # For each timeout of a base, whose data all peers may lack.
OLD_SNAPSHOT_EPOCHS = 32  # An auditor that replays another case does not repeat its request meanwhile.
MAX_FAILURE_COUNT = 16
# For each snapshot that this catch-up has loaded or abandoned. If their cost is underestimated, none ever ends it.
REPEAT_COST_FACTOR = 2.0


@dataclass(frozen=True)
class SnapshotLoaded(Effect):
    tip: Tip


class WeightSync:
    def __init__(
        self,
        outbox: Outbox,
        archive: Archive,
        learner: Learner,
        ledger: Ledger,
        fetcher: BlobFetcher,
        channel: Channel,
        checkpoint_bytes: int,
    ) -> None:
        self._outbox, self._archive, self._learner, self._ledger = outbox, archive, learner, ledger
        self._fetcher, self._channel, self._checkpoint_bytes = fetcher, channel, checkpoint_bytes
        self.mirror: SnapshotMirror | None = None  # Set before `resume_download`.
        self._snapshot: SnapshotDownload | MirrorDownload | None = None
        self._adoption: SnapshotDownload | None = None  # Of the weights that the next block adopts, or an audit's base.
        self._adoption_epoch = 0  # The tip at which that download ends.
        self._is_adoption_submitted = self._is_adoption_stored = False  # A job turns the download into a snapshot.
        self._is_loading = False
        self._part_epochs: dict[bytes, int] = {}  # By the digest of each requested part.
        self._backlog_epoch = ledger.state.epoch  # That of the ledger when the tip last advanced or equalled it.
        self._next_delta_epoch = self._repeat_count = 0
        self._progress_time, self._progress_epoch = outbox.time(), ledger.tip_epoch
        self._download_time, self._ledger_epoch = outbox.time(), ledger.state.epoch
        self._failure_counts: Counter[int | None] = Counter()  # By snapshot epoch. None stands for the tip.
        # The roots, by epoch, of the snapshots whose chunks may be in the store as loose blobs.
        self._loose_roots = archive.read_value(DOWNLOADS_KEY, dict[int, bytes]) or {}

    @property
    def snapshot_epoch(self) -> int | None:
        return self._snapshot.epoch if self._snapshot else None

    def measure_idle_seconds(self) -> float:
        """Return the time since weights or old blocks last arrived. Following the latest blocks is no progress."""
        return 0.0 if self._is_loading else self._outbox.time() - self._download_time

    def has_timed_out(self) -> bool:
        return self._failure_counts[self.snapshot_epoch] > 0

    def resume_download(self) -> None:
        with contextlib.suppress(ChainError):
            for epoch in filter(self._is_usable_snapshot, list(self._loose_roots)[-1:]):
                self._start_snapshot(epoch)
        controls = self._ledger.state.controls
        is_next = controls.adoption_epoch == self._ledger.tip_epoch + 1
        if is_next and controls.adoption and controls.adoption.source_epoch in self._loose_roots:
            self.request_adopted_weights(controls.adoption)
        self._delete_loose_chunks()

    def request_adopted_weights(self, change: AdoptWeights) -> None:
        """Download the weights of `change`, which the block after the tip performs. A later snapshot may not exist."""
        if self._adoption and self._adoption.root != change.weights_root and not self._adoption.is_complete():
            self._cancel_adoption()  # It precedes the base of an audit.
        if self._request_old_weights(change.source_epoch, change.weights_root, self._ledger.tip_epoch + 1):
            self._outbox.record_event("adopted_weights_requested", epoch=change.source_epoch)

    def request_old_snapshot(self, epoch: int) -> None:
        """Download and store the snapshot of a stored entry. The download ends unless the call is repeated."""
        if entry := self._archive.find_entry(epoch):
            self._request_old_weights(epoch, entry.block.weights_root, self._ledger.tip_epoch + OLD_SNAPSHOT_EPOCHS)

    def _request_old_weights(self, epoch: int, root: bytes, expiry_epoch: int) -> bool:
        """Return whether a download has started."""
        self._end_obsolete_adoption()
        if self._adoption and self._adoption.root != root and self._is_adoption_stored:
            self._cancel_adoption()
        if is_started := not (self._adoption or self._snapshot):
            self._adoption = self._create_download(epoch, root, self._handle_adopted_chunk)
            self._is_adoption_submitted = self._is_adoption_stored = False
        if self._adoption and self._adoption.root == root:
            self._adoption_epoch = expiry_epoch
        self._continue_adoption()
        return is_started

    def predict_snapshot_epoch(self) -> int:
        """Return the oldest snapshot that this node may choose once its ledger is complete, or 0 for none."""
        latest_epoch = self._ledger.estimate_latest_epoch()
        mirrored = [epoch for epoch in self._list_mirrored_epochs() if self._ledger.first_epoch < epoch <= latest_epoch]
        epochs = [self._archive.layout.find_oldest_needed_snapshot(latest_epoch), *mirrored]
        epochs = [epoch for epoch in epochs if epoch > self._ledger.tip_epoch]
        return 0 if self._snapshot or not epochs else self._select_base(epochs, latest_epoch) or 0

    def check_progress(self, timeout_seconds: float) -> None:
        now, ledger = self._outbox.time(), self._ledger
        if ledger.tip_epoch >= ledger.estimate_latest_epoch():
            self._repeat_count = 0
        self._end_obsolete_adoption()
        if self._progress_epoch != ledger.tip_epoch:
            del self._failure_counts[None]
        if self._is_loading or not self._progress_epoch == ledger.tip_epoch < ledger.state.epoch:
            self._progress_time, self._progress_epoch, self._backlog_epoch = now, ledger.tip_epoch, ledger.state.epoch
        elif now - self._progress_time > timeout_seconds:
            self._failure_counts[self.snapshot_epoch] += 1
            self._progress_time = now
            if self._failure_counts[self.snapshot_epoch] == MAX_FAILURE_COUNT:
                self._failure_counts.clear()

    def continue_download(self) -> bool:
        """Request more of what the ledger is ahead by. Return whether the delta after the tip should be applied."""
        ledger = self._ledger
        if self._ledger_epoch < min(ledger.state.epoch, ledger.reported_epoch - MAX_REGISTRATION_LAG_EPOCHS):
            self._download_time = self._outbox.time()
        self._ledger_epoch = ledger.state.epoch
        if self._is_loading or self.predict_snapshot_epoch() > ledger.stored_epoch:
            return False
        served = self._archive.layout.list_served_snapshots(ledger.state, ledger.stored_epoch)
        served += [0, *self._list_mirrored_epochs()]
        epochs = filter(self._is_usable_snapshot, [self._snapshot.epoch, *served] if self._snapshot else served)
        if (base_epoch := self._select_base(list(epochs), ledger.stored_epoch)) != self.snapshot_epoch:
            self._fetcher.cancel_fetches(self._handle_part)
            self._next_delta_epoch, self._part_epochs = 0, {}
            self._repeat_count += bool(self._snapshot and self._snapshot.stored_bytes and not self.has_timed_out())
            self._start_snapshot(base_epoch)
            self._delete_loose_chunks()
        if (snapshot := self._snapshot) is None:
            if is_connected := ledger.tip_epoch >= ledger.first_epoch:
                self._request_deltas(ledger.tip_epoch + 2)  # The block assembler fetches the next epoch.
            return is_connected
        snapshot.request_chunks()
        if snapshot.is_complete():  # Servers prefer recent deltas, so earlier requests would starve the snapshot.
            self._request_deltas(snapshot.epoch + 1)
            self._is_loading = True
            self._outbox.submit_job(JobQueue.SNAPSHOT, lambda: self._load_snapshot(snapshot.epoch), self._end_snapshot)
        return False

    def _list_mirrored_epochs(self) -> Sequence[int]:
        return self.mirror.epochs if self.mirror else ()

    def _is_usable_snapshot(self, epoch: int) -> bool:
        ledger = self._ledger
        return ledger.tip_epoch < epoch <= ledger.stored_epoch and (
            ledger.first_epoch < epoch or not ledger.first_epoch
        )

    def _select_base(self, snapshot_epochs: list[int], latest_epoch: int) -> int | None:
        layout = self._archive.layout

        def estimate_cost(epoch: int | None) -> float:
            delta_count: float = latest_epoch - (self._ledger.tip_epoch if epoch is None else epoch)
            snapshot_bytes = 0.0 if epoch is None else self._checkpoint_bytes
            if epoch == self.snapshot_epoch and self._next_delta_epoch:  # Stored deltas need no download.
                pending_count = self._fetcher.count_fetches() * layout.part_bytes / layout.delta_bytes
                delta_count = min(delta_count, max(1, latest_epoch + 1 - self._next_delta_epoch + pending_count))
            if self._snapshot and self._snapshot.epoch == epoch:
                snapshot_bytes = max(1, snapshot_bytes - self._snapshot.stored_bytes)
            else:
                snapshot_bytes *= REPEAT_COST_FACTOR**self._repeat_count
            share = MIRROR_SNAPSHOT_SHARE if epoch in self._list_mirrored_epochs() else COMPRESSED_SNAPSHOT_SHARE
            byte_count = delta_count * layout.delta_bytes + share * snapshot_bytes
            if epoch is None and snapshot_epochs:
                byte_count += self._ledger.estimate_skip_saving(max(snapshot_epochs))
            byte_count *= CURRENT_BASE_DISCOUNT if epoch is not None and epoch == self.snapshot_epoch else 1
            return byte_count * FAILURE_COST_FACTOR ** self._failure_counts[epoch]

        tips = [None] if self._ledger.tip_epoch >= self._ledger.first_epoch else []
        return min([*tips, *snapshot_epochs], key=estimate_cost, default=None)

    def _request_deltas(self, first_epoch: int) -> None:
        self._next_delta_epoch, archive = max(self._next_delta_epoch, first_epoch), self._archive
        while self._next_delta_epoch <= self._ledger.stored_epoch and self._fetcher.count_fetches() < MAX_PENDING_COUNT:
            for digest in list_part_digests(archive.read_entry(self._next_delta_epoch).manifest):
                if not archive.store.has_blob(digest):
                    self._part_epochs.setdefault(digest, self._next_delta_epoch)
                    self._fetcher.fetch_blob(
                        digest, archive.layout.part_bytes, self._handle_part, self._next_delta_epoch
                    )
            self._next_delta_epoch += 1

    def _handle_part(self, digest: bytes) -> None:
        """The deltas of new blocks arrive even if the block after the tip can never be applied."""
        if self._part_epochs.pop(digest, 0) <= self._backlog_epoch:
            self._record_progress()
        self.continue_download()

    def _handle_chunk(self) -> None:
        self._record_progress()
        self.continue_download()

    def _record_progress(self) -> None:
        self._progress_time = self._download_time = self._outbox.time()
        del self._failure_counts[self.snapshot_epoch]

    def _handle_mirror_failure(self, download: MirrorDownload, reason: str) -> None:
        """Peers continue with the stored chunks if they serve the same epoch."""
        self._outbox.record_event("mirror_failed", reason=reason)
        self.mirror = None
        if download is self._snapshot:
            self._snapshot = None
            self.continue_download()
            self._delete_loose_chunks()

    def _record_loose_root(self, epoch: int, root: bytes) -> None:
        self._loose_roots.pop(epoch, None)
        self._loose_roots[epoch] = root
        self._outbox.write_values({DOWNLOADS_KEY: dict(self._loose_roots)})

    def _create_download(self, epoch: int, root: bytes, on_progress: Callable[[], None]) -> SnapshotDownload:
        self._record_loose_root(epoch, root)
        return SnapshotDownload(self._outbox, self._archive, self._channel, epoch, root, on_progress)

    def _start_snapshot(self, epoch: int | None) -> None:
        self._channel.cancel_fetches()
        self._snapshot = self._adoption = None
        if epoch is None:
            return
        root = self._archive.read_weights_root(epoch)
        if self.mirror and epoch in self.mirror.epochs:
            self._record_loose_root(epoch, root)
            callbacks = self._handle_chunk, self._handle_mirror_failure
            self._snapshot = MirrorDownload(self._outbox, self._archive, self.mirror, epoch, root, *callbacks)
        else:
            self._snapshot = self._create_download(epoch, root, self._handle_chunk)
        self._outbox.record_event("snapshot_selected", epoch=epoch)
        self._snapshot.request_chunks()

    def _handle_adopted_chunk(self) -> None:
        self._record_progress()
        self._continue_adoption()

    def _continue_adoption(self) -> None:
        if (download := self._adoption) is None:
            return
        download.request_chunks()
        if download.is_complete() and not self._is_adoption_submitted:
            self._is_adoption_submitted, state = True, replace(self._ledger.state, epoch=download.epoch)
            job = functools.partial(self._store_adopted_weights, state, download.root)
            self._outbox.submit_job(JobQueue.SNAPSHOT, job, functools.partial(self._handle_stored_adoption, download))

    def _store_adopted_weights(self, state: ChainState, root: bytes) -> ChainError | StorageError | None:
        """A restart needs them again until the next snapshot, and so do peers."""
        try:
            chunks = read_chunks(root, functools.partial(self._archive.read_blob, state.epoch))
            self._archive.replace_snapshot(self._learner, Tip(state, self._learner.deserialize_checkpoint(chunks)))
        except (ChainError, StorageError) as error:
            return error
        return None

    def _handle_stored_adoption(self, download: SnapshotDownload, error: ChainError | StorageError | None) -> None:
        if isinstance(error, StorageError):
            self._outbox.emit(StorageFailed(error))
        if download is self._adoption:
            self._is_adoption_submitted = self._is_adoption_stored = error is None
            if isinstance(error, ChainError):  # The next request replaces the corrupt chunk.
                self._cancel_adoption()

    def _end_obsolete_adoption(self) -> None:
        """The block may have been applied from the loose chunks, which then stay until they are a snapshot."""
        if self._adoption and self._ledger.tip_epoch >= self._adoption_epoch:
            if self._is_adoption_stored or not self._adoption.is_complete():
                self._cancel_adoption()
            self._continue_adoption()

    def _cancel_adoption(self) -> None:
        self._start_snapshot(None)
        self._delete_loose_chunks()

    def _load_snapshot(self, epoch: int) -> Tip | StorageError | None:
        try:
            tip = self._archive.read_snapshot(self._learner, epoch)
            self._archive.write_snapshot(self._learner, tip)
        except StorageError as error:
            return error
        except ChainError:  # A stored chunk is corrupt.
            return None
        return tip

    def _end_snapshot(self, result: Tip | StorageError | None) -> None:
        self._is_loading = False
        if isinstance(result, StorageError):  # The next tick loads it again.
            self._outbox.emit(StorageFailed(result))
            return
        self._start_snapshot(None)
        self._failure_counts.clear()
        if result:
            self._repeat_count += 1
            self._outbox.emit(SnapshotLoaded(result))
        self._delete_loose_chunks()

    def _is_downloading(self, epoch: int) -> bool:
        return any(download and download.epoch == epoch for download in (self._snapshot, self._adoption))

    def _delete_loose_chunks(self) -> None:
        def delete_tree(root: bytes) -> bool:
            with contextlib.suppress(StorageError):
                self._archive.delete_loose_tree(root)
                return True
            return False

        def forget_root(epoch: int, is_deleted: bool) -> None:
            if is_deleted and not self._is_downloading(epoch):
                self._loose_roots.pop(epoch, None)
                self._outbox.write_values({DOWNLOADS_KEY: dict(self._loose_roots)})

        for epoch, root in self._loose_roots.items():
            if not self._is_downloading(epoch):
                job = JobQueue.SNAPSHOT, functools.partial(delete_tree, root), functools.partial(forget_root, epoch)
                self._outbox.call_when_synced(functools.partial(self._outbox.submit_job, *job))
