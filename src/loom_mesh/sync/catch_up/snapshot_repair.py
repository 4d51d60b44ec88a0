"""Recomputes a snapshot that a peer has asked for in vain. In a finished or halted run, no later one replaces it."""

import functools
import math

from loom_mesh.errors import ChainError
from loom_mesh.learning.interface import Learner
from loom_mesh.overlay.effects import JobQueue, Outbox
from loom_mesh.storage.archive import Archive
from loom_mesh.storage.interface import StorageError

CHECK_INTERVAL_EPOCHS = 16  # A check reads the whole snapshot, and any peer can prompt one.


def repair_snapshot(archive: Archive, learner: Learner, epoch: int) -> bool:
    """Return whether the snapshot of `epoch` was missing or corrupt, and has been written again."""
    try:
        root = archive.read_weights_root(epoch)
        if not any(archive.iterate_missing_blobs(root, reads_leaves=True)):
            return False
        tip = archive.read_nearest_snapshot(learner, epoch - 1)
        while tip.state.epoch < epoch:
            tip = archive.advance_tip(learner, tip)
        archive.replace_snapshot(learner, tip)
    except (ChainError, StorageError):  # The next request repeats it.
        return False
    return True


class SnapshotRepair:
    def __init__(self, outbox: Outbox, archive: Archive, learner: Learner) -> None:
        self._outbox, self._archive, self._learner = outbox, archive, learner
        self._next_check_time = -math.inf

    def check_snapshot(self, epoch: int, tip_epoch: int, epoch_seconds: float) -> None:
        """This node could not read a chunk of the snapshot of `epoch`."""
        layout = self._archive.layout
        is_needed = max(1, layout.find_oldest_needed_snapshot(tip_epoch)) <= epoch <= tip_epoch
        if is_needed and epoch % layout.state_interval_epochs == 0 and self._outbox.time() >= self._next_check_time:
            self._next_check_time = math.inf
            job = functools.partial(repair_snapshot, self._archive, self._learner, epoch)
            self._outbox.submit_job(JobQueue.SNAPSHOT, job, functools.partial(self._end_check, epoch, epoch_seconds))

    def _end_check(self, epoch: int, epoch_seconds: float, is_repaired: bool) -> None:
        self._next_check_time = self._outbox.time() + CHECK_INTERVAL_EPOCHS * epoch_seconds
        if is_repaired:
            self._outbox.record_event("snapshot_repaired", epoch=epoch)
