"""Computes each distinct learner result once for the whole mesh, and models the duration of each call."""

import dataclasses
import functools
import weakref
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass

from loom_mesh.crypto.hashing import hash_bytes
from loom_mesh.exact.interface import FloatArray
from loom_mesh.learning.data.config import DataUnavailableError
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

CACHED_CHECKPOINT_COUNT = 16
CACHED_REAL_UPDATE_COUNT = 64
CACHED_RESULT_COUNT = 1024
MIRROR_RETRY_SECONDS = 5.0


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
        cached_count = CACHED_REAL_UPDATE_COUNT if config.real_learner else CACHED_RESULT_COUNT
        # Checkpoints and residuals compare by identity, so equal checkpoints are made one object.
        self._checkpoints = weakref.WeakValueDictionary[bytes, Checkpoint]()
        self._compute_update = functools.lru_cache(cached_count)(learner.compute_update)
        self._merge_slices = functools.lru_cache(CACHED_RESULT_COUNT)(learner.merge_slices)
        self._apply_delta = functools.lru_cache(cached_count)(
            lambda *arguments: self._intern_checkpoint(learner.apply_delta(*arguments))
        )
        self._encode_checkpoint = functools.lru_cache(CACHED_CHECKPOINT_COUNT)(
            lambda checkpoint: b"".join(learner.serialize_checkpoint(checkpoint))
        )
        self._initial_checkpoint = self._intern_checkpoint(learner.create_initial_checkpoint())

    def create_initial_checkpoint(self) -> Checkpoint:
        return self._initial_checkpoint

    def compute_update(self, base: Checkpoint, task: Task, residual: Residual | None) -> Update:
        if task.is_cancelled():
            raise TaskCancelledError
        if self.cost.is_mirror_down:
            raise DataUnavailableError("the simulated data mirror is down", MIRROR_RETRY_SECONDS)
        size_ratio = task.settings.get_task_size(task.group) / self._config.run.training.get_sequence_count()
        self.cost.seconds += size_ratio * self._config.training_seconds
        self.cost.task = task
        return self._compute_update(base, dataclasses.replace(task, is_cancelled=Task.is_cancelled), residual)

    def merge_slices(self, settings: EpochSettings, inputs: Sequence[WeightedSlice], is_last_round: bool) -> bytes:
        self.cost.seconds += self._config.merge_seconds
        return self._merge_slices(settings, tuple(inputs), is_last_round)

    def prefetch_batches(self, checkpoint: Checkpoint, settings: EpochSettings) -> None:
        """The simulated data is always available."""

    def refresh_factors(self, parent: Checkpoint, settings: EpochSettings) -> Arrays:
        """`apply_delta` computes the factors, once for all nodes."""
        return {}

    def apply_delta(
        self, parent: Checkpoint, settings: EpochSettings, delta: Delta, factors: Arrays | None = None
    ) -> Checkpoint:
        self.cost.seconds += self._config.apply_seconds
        return self._apply_delta(parent, settings, tuple(map(tuple, delta)))

    def serialize_checkpoint(self, checkpoint: Checkpoint) -> Iterator[bytes | memoryview]:
        yield self._encode_checkpoint(checkpoint)

    def deserialize_checkpoint(self, chunks: Iterable[bytes]) -> Checkpoint:
        return self._intern_checkpoint(self._learner.deserialize_checkpoint(chunks))

    def get_weights(self, checkpoint: Checkpoint) -> Mapping[str, FloatArray]:
        return self._learner.get_weights(checkpoint)

    def compute_validation_loss(
        self, weights: Mapping[str, FloatArray], sequence_count: int = VALIDATION_SEQUENCE_COUNT
    ) -> float:
        return self._learner.compute_validation_loss(weights, sequence_count)

    def _intern_checkpoint(self, checkpoint: Checkpoint) -> Checkpoint:
        return self._checkpoints.setdefault(hash_bytes(self._encode_checkpoint(checkpoint)), checkpoint)
