"""A spanning tree over node ids whose edges change only near a node that joins, leaves or changes its rank.

Each node has a fixed position in [0, 1). The best node of an interval supplies the best nodes of its subintervals, as
in a priority search tree. So the fan-out has an exact bound, and the best nodes have the largest subtrees.

Only the best nodes form that inner tree. Each has slots for further children in proportion to its rate, and the other
nodes take those by hashing. So the last copies of all relays leave at about the same time. See journal/relay-slots.md.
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
SLOT_FACTOR = 1.25  # Slots per leaf. With less slack, one change would move many leaves.
MIN_INNER_COUNT = 128  # In a smaller tree, all relays are inner nodes.
HOP_COPY_COUNT = 0.4  # The latency of a hop, in copies at the planned rate.
NO_NODE = -1
CONNECTABLE = np.array([[can_connect(first, second) for second in range(16)] for first in range(16)])  # By class.

Integers: TypeAlias = NDArray[np.int64]
Floats: TypeAlias = NDArray[np.float64]


class TreeShape(NamedTuple):
    shares: tuple[float, ...]  # Of a node's interval, for each of its children.
    stride: float  # Between the positions of adjacent ids. An irrational one fills all intervals evenly.
    inner_share: float  # Of all nodes.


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


def _hash_pairs(nodes: Integers, indices: Integers | int) -> NDArray[np.uint64]:
    values: NDArray[np.uint64] = (nodes << 20 | indices).astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15)
    return (values ^ values >> np.uint64(32)) * np.uint64(0xD6E8FEB86659FD93)


def _assign_slots(leaves: Integers, holders: Integers, slot_indices: Integers) -> Integers:
    """Return a holder for each leaf. In each round, every leaf that has none asks for a free slot on a hash ring."""
    order = np.argsort(positions := _hash_pairs(holders, slot_indices))
    holders, positions, parents = holders[order], positions[order], np.empty_like(leaves)
    waiting, salt = np.argsort(leaves), 1 << 19
    while len(waiting):
        requested = np.searchsorted(positions, _hash_pairs(leaves[waiting], salt := salt + 1)) % len(positions)
        slots, winners = np.unique(requested, return_index=True)
        parents[waiting[winners]] = holders[slots]
        waiting, holders, positions = (
            np.delete(waiting, winners),
            np.delete(holders, slots),
            np.delete(positions, slots),
        )
    return parents


def _count_even_slots(leaves: Integers, child_counts: Integers) -> int:
    """Return the fan-out that suffices for `leaves` if all holders, which have `child_counts`, have the same."""
    return math.ceil((SLOT_FACTOR * len(leaves) + int(child_counts.sum())) / len(child_counts))


def _select_parents(leaves: Integers, holders: Integers, counts: Integers, costs: Floats, fan_out: int) -> Integers:
    """Fill the cheapest slots of `holders`, and add to their `counts` of children. `fan_out` yields to a shortage."""
    indices = np.arange(max(fan_out, _count_even_slots(leaves, counts[holders])))
    slot_costs = np.where(indices < counts[holders, None], math.inf, (indices + 1) * costs[holders, None])
    last = math.ceil(SLOT_FACTOR * len(leaves)) - 1
    rows, slot_indices = np.nonzero(slot_costs <= np.partition(slot_costs, last, axis=None)[last])
    parents = _assign_slots(leaves, holders[rows], slot_indices)
    counts += np.bincount(parents, minlength=len(counts))
    return parents


class RelayTree:
    def __init__(
        self,
        shape: TreeShape,
        relays: Integers,
        leaves: Integers,
        classes: Integers,
        copy_times: Floats,
        child_costs: Floats,
    ) -> None:
        """`relays` can connect to each other, and the best come first. Their slots are inverse to `child_costs`.

        The last three and the attributes are indexed by node id. Times are in copies at the planned rate.
        """
        self._relays, self._classes, self._copy_times = relays, classes, copy_times
        self._positions = np.arange(len(classes)) * shape.stride % 1
        self._parents = np.full(len(classes), NO_NODE)
        self._arrival_times = np.full(len(classes), math.inf)
        self.child_counts = np.zeros(len(classes), np.int64)
        self.leaf_fan_outs = np.zeros(len(classes), np.int64)  # With an even share of the nodes that cannot relay.
        self.roots: list[int] = []
        inner_count = max(MIN_INNER_COUNT, int(shape.inner_share * (len(relays) + len(leaves))))
        inner, outer = relays[:inner_count], relays[inner_count:]
        self._attach_inner_nodes(inner, shape.shares)
        counts, edges = self.child_counts.copy(), []
        for reachability in np.flatnonzero(np.bincount(classes[leaves])):
            holders, nodes = relays[CONNECTABLE[reachability, classes[relays]]], leaves[classes[leaves] == reachability]
            holders = holders if len(holders) else relays
            self.leaf_fan_outs[holders] = _count_even_slots(nodes, counts[holders])
            edges.append((_select_parents(nodes, holders, counts, child_costs, len(shape.shares)), nodes))
        if len(outer):
            outer = outer[np.argsort(-counts[outer], kind="stable")]
            self._add_edges(_select_parents(outer, inner, counts, child_costs, len(shape.shares)), outer)
        for parents, nodes in edges:
            self._add_edges(parents, nodes)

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

    def _attach_inner_nodes(self, nodes: Integers, child_shares: tuple[float, ...]) -> None:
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

    def _add_edges(self, parents: Integers, children: Integers) -> None:
        copy_counts = self.child_counts[parents] + _count_predecessors(parents) + 1
        delays = copy_counts * self._copy_times[parents] + HOP_COPY_COUNT
        self._parents[children], self._arrival_times[children] = parents, self._arrival_times[parents] + delays
        self.child_counts += np.bincount(parents, minlength=len(self._classes))
