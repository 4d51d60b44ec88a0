"""The boundary between the protocol and the learning code.

Every method is a pure, thread-safe function that gives identical bits on every supported processor. Checkpoints
and residuals are immutable and opaque to the protocol. Checkpoint 0 is the initial one. The updates merged in epoch
`e` are trained on checkpoint `max(0, e - pipeline_depth)`, and their delta is applied to checkpoint `e - 1`.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple, Protocol, TypeAlias

Checkpoint: TypeAlias = Any
Residual: TypeAlias = Any


class TaskCancelledError(Exception):
    """`Task.is_cancelled` returned True between two local steps."""


@dataclass(frozen=True)
class SketchLayout:
    """What the planner grants the compressor. A delta has `group_count` slices."""

    group_count: int
    pipeline_depth: int
    sketch_slice_bytes: int  # Upper bound on one encoded slice of a sketch.
    delta_slice_bytes: int  # Upper bound on one encoded slice of a delta.
    # In a direct exchange nothing is merged en route: a sketch is one slice, and slice `g` of the delta is group `g`'s.
    is_direct: bool = False

    @property
    def sketch_slice_count(self) -> int:
        return 1 if self.is_direct else self.group_count


class WeightedSlice(NamedTuple):
    payload: bytes
    weight: int  # Number of groups whose sketches the payload averages.


@dataclass(frozen=True)
class Task:
    epoch: int
    batch_seed: bytes
    # Per slice of the base epoch's delta: whether this group's sketch contributed to it. It is ignored if the
    # residual holds no sketch of that epoch.
    merged_slices: tuple[bool, ...]
    is_cancelled: Callable[[], bool] = lambda: False
    group: int = 0


@dataclass(frozen=True)
class Update:
    change_hash: bytes  # Hash of the uncompressed weight change: a function of the base, epoch, group and batch.
    slices: tuple[bytes, ...]
    residual: Residual
    residual_hash: bytes


class Learner(Protocol):
    def create_initial_checkpoint(self) -> Checkpoint: ...

    def compute_update(self, base: Checkpoint, task: Task, residual: Residual | None) -> Update:
        """Train and sketch. `residual` comes from the group's update of the previous epoch; None after a reset."""

    def merge_slices(self, epoch: int, slice_index: int, inputs: Sequence[WeightedSlice]) -> bytes:
        """Return the robust average of slices of sketches or of earlier merges. A malformed input counts as zero."""

    def apply_delta(self, parent: Checkpoint, epoch: int, slices: Sequence[WeightedSlice | None]) -> Checkpoint:
        """Return checkpoint `epoch`. A missing or malformed slice counts as zero; the result is always finite."""

    def serialize_checkpoint(self, checkpoint: Checkpoint) -> Iterator[bytes | memoryview]:
        """Yield the canonical, versioned encoding as byte buffers of any size, without copying the weights."""

    def deserialize_checkpoint(self, chunks: Iterable[bytes]) -> Checkpoint:
        """Invert `serialize_checkpoint`; `chunks` may split the encoding anywhere."""


def count_checkpoint_bytes(learner: Learner, checkpoint: Checkpoint) -> int:
    return sum(memoryview(buffer).nbytes for buffer in learner.serialize_checkpoint(checkpoint))
