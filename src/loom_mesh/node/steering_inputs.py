"""The I/O that steering needs on a node: the file of `loom steer submit`, and the weights that the run will adopt."""

import logging
from pathlib import Path

import msgspec
from msgspec.structs import replace

from loom_mesh.api.remote_node import RemoteNode
from loom_mesh.audit.remote_archive import RemoteArchive
from loom_mesh.audit.summaries import summarize_genesis
from loom_mesh.chain.checkpoints import Tip
from loom_mesh.chain.records import AdoptWeights, Steering
from loom_mesh.chain.steering import find_upcoming_adoption
from loom_mesh.learning.interface import Checkpoint, Learner
from loom_mesh.node.core import NodeCore
from loom_mesh.overlay.effects import JobQueue
from loom_mesh.storage.archive import Archive
from loom_mesh.storage.interface import StorageError

logger = logging.getLogger(__name__)

RETRY_SECONDS = 30


def obtain_adopted_checkpoint(archive: Archive, learner: Learner, change: AdoptWeights) -> Checkpoint:
    """Start with the faster source. Either can fail: the URL may be down, and the stored deltas may be pruned."""

    def compute_checkpoint() -> Checkpoint:
        return archive.read_adopted_checkpoint(learner, change)

    def download_checkpoint() -> Checkpoint:
        remote = RemoteArchive(archive.rules, summarize_genesis(archive.rules.genesis), RemoteNode(change.url))
        return remote.read_checkpoint(learner, change.source_epoch, change.weights_root)

    if not change.url:
        return compute_checkpoint()
    has_snapshot = any(0 < epoch <= change.source_epoch for epoch in archive.store.list_snapshots())
    try:
        return compute_checkpoint() if has_snapshot else download_checkpoint()
    except (OSError, ValueError) as error:
        logger.info("trying another source for the weights of epoch %d: %s", change.source_epoch, error)
        return download_checkpoint() if has_snapshot else compute_checkpoint()


class SteeringInputs:
    def __init__(self, core: NodeCore, path: Path) -> None:
        self._core, self._path = core, path
        self._prepared_epoch, self._retry_time = 0, core.outbox.time()
        self._declared_epoch = 0  # Lags behind `_prepared_epoch` while a job stores the weights.

    def handle_finalization(self) -> None:
        self._submit_file()
        core, change = self._core, find_upcoming_adoption(self._core.tip.state)
        is_declared = 0 < self._declared_epoch == self._prepared_epoch
        if is_declared and self._declared_epoch not in core.archive.store.list_snapshots():
            self._set_prepared_epoch(0)
        if change and change.source_epoch != self._prepared_epoch and core.outbox.time() >= self._retry_time:
            self._prepared_epoch = change.source_epoch
            core.outbox.submit_job(JobQueue.AUDIT, lambda: self._store_weights(change), self._declare_readiness)
        core.apply_effects()

    def _submit_file(self) -> None:
        try:
            steering = msgspec.json.decode(self._path.read_bytes(), type=Steering)
        except FileNotFoundError:
            pass
        except (OSError, ValueError, msgspec.DecodeError) as error:
            logger.warning("cannot submit %s: %s", self._path, error)
        else:
            self._core.membership.submit_steering(steering)

    def _store_weights(self, change: AdoptWeights) -> int:
        """Return the epoch of the stored snapshot, or 0 after a failure."""
        archive, learner, epoch = self._core.archive, self._core.environment.learner, change.source_epoch
        try:
            checkpoint = obtain_adopted_checkpoint(archive, learner, change)
            # Only the tip's own state tells which snapshots to retain, so this one must not prune.
            archive.replace_snapshot(learner, Tip(replace(self._core.tip.state, epoch=epoch), checkpoint))
        except (OSError, ValueError, StorageError) as error:
            logger.warning("cannot get the weights of epoch %d, which the run will adopt: %s", epoch, error)
            return 0
        return epoch

    def _set_prepared_epoch(self, epoch: int) -> None:
        self._prepared_epoch = self._declared_epoch = epoch
        self._core.membership.update_profile(prepared_epoch=epoch)

    def _declare_readiness(self, epoch: int) -> None:
        self._set_prepared_epoch(epoch)
        if not epoch:
            self._retry_time = self._core.outbox.time() + RETRY_SECONDS
            self._core.outbox.call_later(RETRY_SECONDS + 1, self.handle_finalization)
