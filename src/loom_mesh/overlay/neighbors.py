"""A node's edges in one tree of the broadcast."""

from collections.abc import Sequence
from typing import NamedTuple


class Neighbors(NamedTuple):
    roots: Sequence[int]
    parents: Sequence[int]  # The source that pushes to this node or, for a root, the other roots.
    sources: Sequence[int]
    children: Sequence[int]  # This node pushes to them. They include `substitutes`.
    subscribers: Sequence[int]
    substitutes: Sequence[int]  # While no registered public node answers.
    fan_out: int  # The planned number of children.
