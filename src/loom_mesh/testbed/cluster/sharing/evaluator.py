"""Evaluates queries with the real learner."""

import time
from pathlib import Path

from loom_mesh.chain.checkpoints import compute_weights_root
from loom_mesh.learning.interface import Checkpoint, Learner, Residual
from loom_mesh.testbed.cluster.sharing.files import ArrayFiles
from loom_mesh.testbed.cluster.sharing.queries import DeltaQuery, DeltaResult, Failure, Result, TaskQuery, TaskResult

CHECKPOINT_COUNT = 1024  # More than a trainer or an auditor replays, or the final checks of a benchmark rebuild.


class Evaluator:
    def __init__(self, learner: Learner, chunk_bytes: int, directory: Path, residual_count: int) -> None:
        self._learner, self._chunk_bytes = learner, chunk_bytes
        self.checkpoints = ArrayFiles[Checkpoint](directory / "checkpoints", CHECKPOINT_COUNT)
        self.residuals = ArrayFiles[Residual](directory / "residuals", residual_count)
        # The learner caches the first factors by the identity of this checkpoint's tensors.
        self._initial_checkpoint = learner.create_initial_checkpoint()
        self._initial_digest = self.hash_checkpoint(self._initial_checkpoint)

    def hash_checkpoint(self, checkpoint: Checkpoint) -> bytes:
        """A checkpoint's digest is its `weights_root`."""
        return compute_weights_root(self._learner, checkpoint, self._chunk_bytes)

    def evaluate_query(self, query: DeltaQuery | TaskQuery) -> Result:
        try:
            return self._apply_delta(query) if isinstance(query, DeltaQuery) else self._compute_update(query)
        except FileNotFoundError:
            return None
        except Exception as error:
            return Failure(repr(error))

    def _map_checkpoint(self, digest: bytes) -> Checkpoint:
        return self._initial_checkpoint if digest == self._initial_digest else self.checkpoints.map_value(digest)

    def _apply_delta(self, query: DeltaQuery) -> DeltaResult:
        parent, start_time = self._map_checkpoint(query.parent), time.thread_time()
        checkpoint = self._learner.apply_delta(parent, query.settings, query.delta)
        digest, cpu_seconds = self.hash_checkpoint(checkpoint), time.thread_time() - start_time
        self.checkpoints.write_value(digest, checkpoint)
        return DeltaResult(digest, cpu_seconds)

    def _compute_update(self, query: TaskQuery) -> TaskResult:
        base, start_time = self._map_checkpoint(query.base), time.thread_time()
        residual = self.residuals.map_value(query.previous) if query.previous else None
        update = self._learner.compute_update(base, query.decode_task(), residual)
        cpu_seconds = time.thread_time() - start_time
        self.residuals.write_value(query.digest, update.residual)
        return TaskResult(update.change_hash, update.slices, cpu_seconds)
