"""The boundary between the protocol and the learning code.

Every method is a pure, thread-safe function that gives identical bits on every backend. Checkpoints and residuals are
immutable, but see `Task.can_release_residual`. Checkpoint 0 is the initial one. The updates merged in epoch `e` are
trained on checkpoint `max(0, e - pipeline_depth)`, and their delta is applied to checkpoint `e - 1`.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, NamedTuple, Protocol, TypeAlias

from loom_mesh.stored_runs.genesis_5.learning.epoch_settings import EpochSettings

if TYPE_CHECKING:
    from numpy.typing import NDArray

    from loom_mesh.exact.interface import FloatArray

Arrays: TypeAlias = Mapping[str, "NDArray[Any]"]


class TaskCancelledError(Exception):
    """`Task.is_cancelled` returned True between two batches."""


@dataclass(frozen=True, eq=False)
class Checkpoint:
    """The state that all nodes share: weights, bases and second moments. Read codes and bases with `np.asarray`."""

    epoch: int
    tensors: Arrays


@dataclass(eq=False)
class Residual:
    """A group's private state after its task of `epoch`. It does not depend on which sketches were merged."""

    epoch: int
    tensors: Mapping[str, Any]
    is_released: bool = False  # A task has taken the tensors.


class WeightedSlice(NamedTuple):
    payload: bytes
    contributors: int  # Bit mask of the groups whose sketches the payload averages. Their task sizes give its weight.


# For each slice: the output of its last merge round, or that slice of each sketch in a direct exchange, or nothing.
Delta: TypeAlias = Sequence[Sequence[WeightedSlice]]


@dataclass(frozen=True)
class Task:
    epoch: int
    group: int
    batch_seed: bytes  # Divides the epoch's sequences among the groups.
    settings: EpochSettings
    is_cancelled: Callable[[], bool] = lambda: False
    first_sequence_index: int = 0  # Where the epoch starts in the shuffled training data.
    commitment_salt: bytes = b""  # It does not affect the computation.
    # Once this returns True, the learner may release the previous residual, so that the new one can take its memory.
    can_release_residual: Callable[[], bool] | None = None


@dataclass(frozen=True)
class Update:
    change_hash: bytes  # Hash of the task's own unquantized coefficients, which its sketch does not reveal.
    slices: tuple[bytes, ...]
    residual: Residual
    commitment_salt: bytes = b""  # That of the task.


class Learner(Protocol):
    def create_initial_checkpoint(self) -> Checkpoint: ...

    def compute_update(self, base: Checkpoint, task: Task, residual: Residual | None) -> Update:
        """Train and sketch. `residual` comes from the group's update of the previous epoch; None after a reset."""

    def merge_slices(self, settings: EpochSettings, inputs: Sequence[WeightedSlice], is_last_round: bool) -> bytes:
        """Return the robust average of one slice of sketches or of partial averages. Malformed inputs are ignored."""

    def refresh_factors(self, parent: Checkpoint, settings: EpochSettings) -> Arrays:
        """Do the part of `apply_delta` that does not depend on the delta. Most epochs have none."""

    def apply_delta(
        self, parent: Checkpoint, settings: EpochSettings, delta: Delta, factors: Arrays | None = None
    ) -> Checkpoint:
        """Return the next checkpoint, which is finite and reloadable whatever `delta` holds.

        `factors` is `refresh_factors(parent, settings)`, if known. An empty delta reads no training data.
        """

    def serialize_checkpoint(self, checkpoint: Checkpoint) -> Iterator[bytes | memoryview]:
        """Yield the canonical, versioned encoding as byte buffers of any size, without copying the tensors."""

    def deserialize_checkpoint(self, chunks: Iterable[bytes]) -> Checkpoint:
        """Invert `serialize_checkpoint`; `chunks` may split the encoding anywhere."""

    def get_weights(self, checkpoint: Checkpoint) -> Mapping[str, "FloatArray"]:
        """Return the model's weights. Each lookup converts one tensor to float32."""
