"""A spanning tree over node ids whose edges change only near a node that joins, leaves or changes its rank.

Each node has a fixed position in [0, 1). The best node of an interval supplies the best nodes of its subintervals, as
in a priority search tree. So the fan-out has an exact bound, and the best nodes have the largest subtrees.
"""

import functools
import math
import random
from collections.abc import Iterator
from typing import NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from loom_mesh.chain.reachability import can_connect

ROOT_COUNT = 3
LEAF_LOAD_FACTOR = 1.15  # Over the mean. With less slack, one change would move many leaves.
HOP_COPY_COUNT = 0.4  # The latency of a hop, in copies at the planned rate.
NO_NODE = -1
CONNECTABLE = np.array([[can_connect(first, second) for second in range(16)] for first in range(16)])  # By class.

Integers: TypeAlias = NDArray[np.int64]
Floats: TypeAlias = NDArray[np.float64]


class TreeShape(NamedTuple):
    shares: tuple[float, ...]  # Of a node's interval, for each of its children.
    stride: float  # Between the positions of adjacent ids. An irrational one fills all intervals evenly.


def _count_predecessors(groups: Integers) -> Integers:
    """Return for each element how many earlier ones are equal."""
    indices, counts, sizes = np.arange(len(groups)), np.empty_like(groups), np.bincount(groups)
    order = np.argsort(groups * len(groups) + indices)  # A stable sort takes several times as long.
    counts[order] = indices
    return counts - (np.cumsum(sizes) - sizes)[groups]


def _find_first_indices(groups: Integers) -> Integers:
    """Return for each element the index of the first equal one."""
    indices = np.full(groups.max() + 1, len(groups))
    np.minimum.at(indices, groups, np.arange(len(groups)))
    return indices[groups]


class RelayTree:
    def __init__(
        self, shape: TreeShape, relays: Integers, leaves: Integers, classes: Integers, copy_times: Floats
    ) -> None:
        """`relays` can connect to each other, and the best come first.

        `classes`, `copy_times` and the attributes are indexed by node id. Times are in copies at the planned rate.
        """
        self._relays, self._classes, self._copy_times = relays, classes, copy_times
        self._positions = np.arange(len(classes)) * shape.stride % 1
        self._parents = np.full(len(classes), NO_NODE)
        self._arrival_times = np.full(len(classes), math.inf)
        self.child_counts = np.zeros(len(classes), np.int64)
        self.leaf_fan_outs = np.zeros(len(classes), np.int64)  # A relay takes leaves up to this many children.
        self.roots: list[int] = []
        self._attach_relays(relays, shape.shares)
        for reachability in np.flatnonzero(np.bincount(classes[leaves])):
            holders = relays[CONNECTABLE[reachability, classes[relays]]]
            self._attach_leaves(leaves[classes[leaves] == reachability], holders if len(holders) else relays)

    @functools.cached_property
    def _arrival_order(self) -> Integers:
        return self._relays[np.argsort(self._arrival_times[self._relays], kind="stable")]

    def get_arrival_time(self, node_id: int | None) -> float:
        """It is infinite outside the tree."""
        is_known = node_id is not None and node_id < len(self._classes)
        return float(self._arrival_times[node_id]) if is_known else math.inf

    def has_node(self, node_id: int | None) -> bool:
        return self.get_arrival_time(node_id) < math.inf

    def can_connect(self, first: int, second: int) -> bool:
        is_known = first != second and self.has_node(first) and self.has_node(second)
        return is_known and bool(CONNECTABLE[self._classes[first], self._classes[second]])

    def list_sources(self, node_id: int | None) -> list[int]:
        """Return the parent of `node_id` or, for a root, the other roots."""
        if node_id in self.roots:
            return [node for node in self.roots if node != node_id]
        return [int(self._parents[node_id])] if self.has_node(node_id) else []

    def list_children(self, node_id: int | None) -> list[int]:
        """Return them in the order of the pushes: the largest subtree first."""
        if not (self.has_node(node_id) and self.child_counts[node_id]):
            return []
        return sorted(np.flatnonzero(self._parents == node_id).tolist(), key=self.get_arrival_time)

    def iterate_backups(self, node_id: int, generator: random.Random) -> Iterator[int]:
        """Yield relays to which `node_id` can connect, at random. Those that receive just before it come first."""
        order = self._arrival_order
        order = order[CONNECTABLE[self._classes[node_id], self._classes[order]] & (order != node_id)]
        end = int(np.searchsorted(self._arrival_times[order], self._arrival_times[node_id]))
        start, end = end // 3, max(end, 2 * ROOT_COUNT)
        for nodes in (order[start:end].tolist(), order[:start].tolist(), order[end:].tolist()):
            while nodes:
                yield nodes.pop(generator.randrange(len(nodes)))

    def _attach_relays(self, nodes: Integers, child_shares: tuple[float, ...]) -> None:
        """Each pass selects the heads of one level. The other nodes descend into the subtree of their interval."""
        offsets, parents = self._positions[nodes], np.full(len(nodes), NO_NODE)
        shares = np.full(ROOT_COUNT, 1 / ROOT_COUNT)
        while len(nodes):
            starts = np.cumsum(shares) - shares
            slots = np.searchsorted(starts, offsets, side="right") - 1
            offsets = (offsets - starts[slots]) / shares[slots]
            is_direct = np.bincount(parents + 1)[parents + 1] <= len(shares)
            firsts = np.where(
                is_direct, np.arange(len(nodes)), _find_first_indices((parents + 1) * len(shares) + slots)
            )
            heads = np.flatnonzero(sizes := np.bincount(firsts))
            heads = heads[np.argsort(heads - sizes[heads] * len(nodes))]
            if self.roots:
                self._add_edges(parents[heads], nodes[heads])
            else:
                self.roots, self._arrival_times[nodes[heads]] = nodes[heads].tolist(), 0
            parents, shares = nodes[firsts], np.array(child_shares)
            is_left = parents != nodes
            nodes, offsets, parents = nodes[is_left], offsets[is_left], parents[is_left]

    def _attach_leaves(self, leaves: Integers, holders: Integers) -> None:
        """Consistent hashing with bounded loads."""
        holders = holders[np.argsort(self._positions[holders])]
        max_count = math.ceil(LEAF_LOAD_FACTOR * (len(leaves) + self.child_counts[holders].sum()) / len(holders))
        self.leaf_fan_outs[holders] = max_count
        free_counts, indices = (max_count - self.child_counts[holders]).tolist(), []
        for index in np.searchsorted(self._positions[holders], self._positions[leaves]).tolist():
            while free_counts[index := index % len(holders)] <= 0:
                index += 1
            free_counts[index] -= 1
            indices.append(index)
        self._add_edges(holders[indices], leaves)

    def _add_edges(self, parents: Integers, children: Integers) -> None:
        copy_counts = self.child_counts[parents] + _count_predecessors(parents) + 1
        delays = copy_counts * self._copy_times[parents] + HOP_COPY_COUNT
        self._parents[children], self._arrival_times[children] = parents, self._arrival_times[parents] + delays
        self.child_counts += np.bincount(parents, minlength=len(self._classes))
