"""A node's edges in the broadcast tree."""

from collections.abc import Sequence
from typing import NamedTuple


class Neighbors(NamedTuple):
    core: Sequence[int]  # The roots of the tree.
    parents: Sequence[int]  # The source that pushes to this node or, in the core, the other roots.
    sources: Sequence[int]
    children: Sequence[int]  # This node pushes to them. They include `substitutes`.
    subscribers: Sequence[int]
    substitutes: Sequence[int]  # While no registered public node answers.
    fan_out: int  # The planned number of children.
