"""Computes each distinct learner result once for the whole mesh, and records which results are valid."""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import cast

from loom_mesh.api.history import ValidatingLearner
from loom_mesh.crypto.hashing import hash_bytes
from loom_mesh.learning.data.sampling import VALIDATION_SEQUENCE_COUNT
from loom_mesh.learning.interface import Checkpoint, Learner, Residual, Task, TaskCancelledError, Update, WeightedSlice
from loom_mesh.learning.schedule import get_task_share
from loom_mesh.testbed.simulator.config import SimulationConfig


@dataclass(frozen=True, eq=False)
class SharedCheckpoint:
    epoch: int
    value: Checkpoint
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
        self._valid_slices: set[tuple[int, bytes]] = set()
        self._change_hashes: dict[bytes, bytes] = {}  # By batch seed.
        self._checkpoints: dict[bytes, SharedCheckpoint] = {}
        self._updates: dict[object, Update] = {}
        self._merges: dict[object, bytes] = {}
        self._successors: dict[object, SharedCheckpoint] = {}
        self._initial_checkpoint = self._share_checkpoint(0, learner.create_initial_checkpoint())

    def is_valid_slice(self, epoch: int, digest: bytes) -> bool:
        """Return whether a slice derives only from unaltered updates of `epoch` that were trained on its base."""
        return (epoch, digest) in self._valid_slices

    def find_change_hash(self, batch_seed: bytes) -> bytes:
        """Return that of the unaltered update with `batch_seed` on its epoch's base; empty if nobody computed it."""
        return self._change_hashes.get(batch_seed, b"")

    def create_initial_checkpoint(self) -> SharedCheckpoint:
        return self._initial_checkpoint

    def compute_update(self, base: SharedCheckpoint, task: Task, residual: Residual | None) -> Update:
        if task.is_cancelled():
            raise TaskCancelledError
        if self.cost.is_mirror_down:
            raise ConnectionError("the simulated data mirror is down")
        pipeline_depth = self._config.run.mesh.pipeline_depth
        task_share = get_task_share(task.epoch, pipeline_depth) if self._config.short_first_task else 1
        self.cost.seconds += self._config.training_seconds * task_share
        self.cost.task = task
        # `_updates` keeps every residual alive, so its id is unique.
        key = (base, task.epoch, task.group, task.batch_seed, task.merged_slices, id(residual))
        if key not in self._updates:
            self._updates[key] = update = self._learner.compute_update(base.value, task, residual)
            if base.epoch == max(0, task.epoch - pipeline_depth):
                self._valid_slices.update((task.epoch, hash_bytes(payload)) for payload in update.slices)
                self._change_hashes[task.batch_seed] = update.change_hash
        return self._updates[key]

    def merge_slices(self, epoch: int, slice_index: int, inputs: Sequence[WeightedSlice]) -> bytes:
        self.cost.seconds += self._config.merge_seconds
        key = (epoch, slice_index, *inputs)
        if key not in self._merges:
            self._merges[key] = payload = self._learner.merge_slices(epoch, slice_index, inputs)
            if all(self.is_valid_slice(epoch, hash_bytes(item.payload)) for item in inputs):
                self._valid_slices.add((epoch, hash_bytes(payload)))
        return self._merges[key]

    def apply_delta(
        self, parent: SharedCheckpoint, epoch: int, slices: Sequence[WeightedSlice | None]
    ) -> SharedCheckpoint:
        self.cost.seconds += self._config.apply_seconds
        key = (parent, epoch, *slices)
        if key not in self._successors:
            value = self._learner.apply_delta(parent.value, epoch, slices)
            self._successors[key] = self._share_checkpoint(epoch, value)
        return self._successors[key]

    def serialize_checkpoint(self, checkpoint: SharedCheckpoint) -> Iterator[bytes | memoryview]:
        yield checkpoint.encoding

    def deserialize_checkpoint(self, chunks: Iterable[bytes]) -> SharedCheckpoint:
        return self._checkpoints[b"".join(chunks)]

    def compute_validation_loss(self, checkpoint: SharedCheckpoint) -> float:
        """Requires `real_learner`."""
        learner = cast(ValidatingLearner, self._learner)
        return learner.compute_validation_loss(checkpoint.value.weights, VALIDATION_SEQUENCE_COUNT)

    def _share_checkpoint(self, epoch: int, value: Checkpoint) -> SharedCheckpoint:
        checkpoint = SharedCheckpoint(epoch, value, b"".join(self._learner.serialize_checkpoint(value)))
        self._checkpoints[checkpoint.encoding] = checkpoint
        return checkpoint
