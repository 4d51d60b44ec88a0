"""What the exchange of an epoch reports to the node's other services."""

from collections.abc import Sequence
from dataclasses import dataclass

from loom_mesh.chain.epoch_records import Assignment
from loom_mesh.chain.parts import Part, Slice
from loom_mesh.overlay.effects import Effect


@dataclass(frozen=True)
class DeltaProgress(Effect):
    """A part of the delta has arrived, or the wait for the delta has ended."""

    epoch: int


@dataclass(frozen=True)
class BodyDue(Effect):
    """This node leads `epoch`, whose sketches have started to travel. It should select its body now."""

    epoch: int


@dataclass(frozen=True)
class TaskAttested(Effect):
    """This node's group has attested its task."""

    assignment: Assignment
    collectors: Sequence[int]  # Of the group's votes.


@dataclass(frozen=True)
class SketchPublished(Effect):
    """This node has computed the sketch that its group has attested, which is an input of merges."""

    epoch: int
    group: int
    parts: Sequence[Part]  # By slice.


@dataclass(frozen=True)
class MergeStarted(Effect):
    """This node will sign the merge of `inputs`, once the writes that this effect causes are synced."""

    epoch: int
    inputs: Sequence[Slice | None]
