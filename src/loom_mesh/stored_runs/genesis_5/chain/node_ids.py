"""Ascending tuples of node ids."""

import bisect
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from loom_mesh.stored_runs.genesis_5.chain.caching import cache_recent_calls

CACHED_DIFFERENCE_COUNT = 64  # The encoding of a state needs four for each of its assignments.


class NodeIds(tuple[int, ...]):
    """An ascending tuple, for which `in` is a binary search."""

    __slots__ = ()

    def __contains__(self, node_id: object) -> bool:
        if not isinstance(node_id, int | np.integer):
            return False
        index = bisect.bisect_left(self, int(node_id))
        return index < len(self) and self[index] == node_id


def create_id_array(node_ids: Sequence[int]) -> NDArray[np.int64]:
    return np.fromiter(node_ids, np.int64, len(node_ids))


@cache_recent_calls(CACHED_DIFFERENCE_COUNT)
def toggle_nodes(first: tuple[int, ...], second: tuple[int, ...]) -> tuple[int, ...]:
    """Return the symmetric difference of two ascending lists."""
    if first is second or first == second:
        return ()
    return NodeIds(sorted(set(first).symmetric_difference(second))) if second else first
