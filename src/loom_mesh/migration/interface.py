"""What a successor inherits, in the records of the live genesis version, and the source that gives it."""

from typing import NamedTuple, Protocol

from loom_mesh.chain.config import RunConfig
from loom_mesh.chain.genesis import InheritedState, Member, Predecessor
from loom_mesh.chain.records import Steering
from loom_mesh.learning.interface import Checkpoint
from loom_mesh.learning.learner import SketchLearner
from loom_mesh.stored_runs.interface import ProgressTracker, ReplayOptions


class Inheritance(NamedTuple):
    """A function of one finalized state and its genesis."""

    config: RunConfig
    members: tuple[Member, ...]  # The registry without banned nodes. Only the addresses of a genesis are known.
    predecessor: Predecessor  # Its `weights_root` is a placeholder.
    planned_node_count: int
    adoption_epoch: int = 0  # The block of the latest adoption of weights.
    unfinished_audit_count: int = 0  # The successor cannot continue audits.
    scheduled_adoption: Steering | None = None  # With its epoch in the old run.

    @property
    def node_count(self) -> int:
        """The size for which a successor is planned, also if its members follow a few founders."""
        return max(self.planned_node_count, len(self.members))

    @property
    def state(self) -> InheritedState:
        return self.predecessor.state


class InheritanceSource(Protocol):
    """A stored run. Methods raise ChainError for invalid or missing data."""

    def derive_inheritance(self, epoch: int) -> Inheritance: ...

    def load_checkpoint(
        self,
        predecessor: Predecessor,
        learner: SketchLearner,
        options: ReplayOptions,
        track_progress: ProgressTracker,
        may_restore: bool,
    ) -> Checkpoint:
        """Return checkpoint 0 of the successor's `learner`. With `may_restore`, pruned deltas are recomputed."""

    def find_weights_epoch(self, options: ReplayOptions) -> int:
        """Return the latest epoch that the stored snapshots and deltas reach."""
