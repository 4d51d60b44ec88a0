"""Computes each distinct learner result once for the whole mesh, and records which results are valid."""

import collections
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import cast

from loom_mesh.crypto.hashing import hash_bytes
from loom_mesh.exact.interface import FloatArray
from loom_mesh.learning.data.sampling import VALIDATION_SEQUENCE_COUNT
from loom_mesh.learning.epoch_settings import EpochSettings
from loom_mesh.learning.interface import (
    Arrays,
    Checkpoint,
    Delta,
    Learner,
    Residual,
    Task,
    TaskCancelledError,
    Update,
    WeightedSlice,
)
from loom_mesh.testbed.simulator.config import SimulationConfig


@dataclass(frozen=True, eq=False)
class SharedCheckpoint(Checkpoint):
    encoding: bytes


@dataclass
class JobCost:
    """The modelled duration of the learner calls of one job, and the last task that it trained."""

    seconds: float = 0.0
    task: Task | None = None
    is_mirror_down: bool = False


class SharedLearner:
    def __init__(self, learner: Learner, config: SimulationConfig) -> None:
        self.cost = JobCost()
        self._learner, self._config = learner, config
        self._valid_epochs: dict[bytes, set[int]] = collections.defaultdict(set)  # By the digest of a slice.
        self._change_hashes: dict[bytes, bytes] = {}  # By batch seed.
        self._checkpoints: dict[bytes, SharedCheckpoint] = {}
        self._updates: dict[object, Update] = {}
        self._merges: dict[object, bytes] = {}
        self._successors: dict[object, SharedCheckpoint] = {}
        self._initial_checkpoint = self._share_checkpoint(learner.create_initial_checkpoint())

    def is_valid_slice(self, epoch: int, digest: bytes) -> bool:
        """Return whether a slice derives only from unaltered updates of `epoch` that were trained on its base."""
        return epoch in self._valid_epochs.get(digest, ())

    def find_change_hash(self, batch_seed: bytes) -> bytes:
        """Return that of the unaltered update with `batch_seed` on its epoch's base; empty if nobody computed it."""
        return self._change_hashes.get(batch_seed, b"")

    def create_initial_checkpoint(self) -> SharedCheckpoint:
        return self._initial_checkpoint

    def compute_update(self, base: Checkpoint, task: Task, residual: Residual | None) -> Update:
        if task.is_cancelled():
            raise TaskCancelledError
        if self.cost.is_mirror_down:
            raise ConnectionError("the simulated data mirror is down")
        pipeline_depth = self._config.run.mesh.pipeline_depth
        self.cost.seconds += self._config.training_seconds
        self.cost.task = task
        # `_updates` keeps every residual alive, so its id is unique.
        key = (base, task.epoch, task.group, task.batch_seed, task.settings, id(residual))
        if key not in self._updates:
            self._updates[key] = update = self._learner.compute_update(base, task, residual)
            if base.epoch == max(0, task.epoch - pipeline_depth):
                for payload in update.slices:
                    self._valid_epochs[hash_bytes(payload)].add(task.epoch)
                self._change_hashes[task.batch_seed] = update.change_hash
        return self._updates[key]

    def merge_slices(self, settings: EpochSettings, inputs: Sequence[WeightedSlice], is_last_round: bool) -> bytes:
        self.cost.seconds += self._config.merge_seconds
        key = (settings, is_last_round, *inputs)
        if key not in self._merges:
            self._merges[key] = payload = self._learner.merge_slices(settings, inputs, is_last_round)
            epoch_sets = [self._valid_epochs[hash_bytes(item.payload)] for item in inputs]
            self._valid_epochs[hash_bytes(payload)] |= set.intersection(*epoch_sets or [set()])
        return self._merges[key]

    def prefetch_batches(self, checkpoint: Checkpoint) -> None:
        """The simulated data is always available."""

    def refresh_factors(self, parent: Checkpoint) -> Arrays:
        """`apply_delta` computes the factors, once for all nodes."""
        return {}

    def apply_delta(
        self, parent: Checkpoint, settings: EpochSettings, delta: Delta, factors: Arrays | None = None
    ) -> SharedCheckpoint:
        self.cost.seconds += self._config.apply_seconds
        key = (parent, settings, *map(tuple, delta))
        if key not in self._successors:
            self._successors[key] = self._share_checkpoint(self._learner.apply_delta(parent, settings, delta))
        return self._successors[key]

    def serialize_checkpoint(self, checkpoint: Checkpoint) -> Iterator[bytes | memoryview]:
        yield cast(SharedCheckpoint, checkpoint).encoding

    def deserialize_checkpoint(self, chunks: Iterable[bytes]) -> SharedCheckpoint:
        return self._checkpoints[b"".join(chunks)]

    def get_weights(self, checkpoint: Checkpoint) -> Mapping[str, FloatArray]:
        return self._learner.get_weights(checkpoint)

    def compute_validation_loss(
        self, weights: Mapping[str, FloatArray], sequence_count: int = VALIDATION_SEQUENCE_COUNT
    ) -> float:
        return self._learner.compute_validation_loss(weights, sequence_count)

    def _share_checkpoint(self, checkpoint: Checkpoint) -> SharedCheckpoint:
        encoding = b"".join(self._learner.serialize_checkpoint(checkpoint))
        return self._checkpoints.setdefault(encoding, SharedCheckpoint(checkpoint.epoch, checkpoint.tensors, encoding))
