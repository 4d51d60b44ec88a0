"""A spanning tree over node ids whose edges change only near a node that joins, leaves or changes its rank.

Each node has a fixed position in [0, 1). The best node of an interval supplies the best nodes of its subintervals, as
in a priority search tree. So the fan-out has an exact bound, and the best nodes have the largest subtrees.
"""

import bisect
import itertools
import math
import random
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

from loom_mesh.chain.reachability import Reachability, can_connect

ROOT_COUNT = 3
LEAF_LOAD_FACTOR = 1.15  # Over the mean. With less slack, one change would move many leaves.
HOP_COPY_COUNT = 0.4  # The latency of a hop, in copies at the planned rate.
NEAR_DRAW_COUNT = 8


class TreeShape(NamedTuple):
    shares: tuple[float, ...]  # Of a node's interval, for each of its children.
    stride: float  # Between the positions of adjacent ids. An irrational one fills all intervals evenly.


class RelayTree:
    def __init__(
        self,
        shape: TreeShape,
        relays: Sequence[int],
        classes: Mapping[int, Reachability],
        copy_times: Mapping[int, float],
    ) -> None:
        """`relays` can connect to each other, and the best come first. The other nodes of `classes` are leaves.

        `copy_times` and all other times are in copies at the planned rate.
        """
        self._shape, self._classes, self._relays = shape, classes, relays
        self._bounds = list(itertools.accumulate(shape.shares, initial=0.0))
        self._positions = [node * shape.stride % 1 for node in relays]  # By rank.
        self.children: dict[int, list[int]] = {}  # In the order of the pushes: the largest subtree first.
        self.leaf_fan_outs: dict[int, int] = {}  # By relay that can supply leaves, the children up to which it does.
        ranks = sorted(range(len(relays)), key=self._positions.__getitem__)
        self.roots = self._build_subtrees(ranks, [index / ROOT_COUNT for index in range(ROOT_COUNT + 1)])
        self._attach_leaves([relays[rank] for rank in ranks])
        self.parents = {child: node for node, children in self.children.items() for child in children}
        self.arrival_times = dict.fromkeys(self.roots, 0.0)
        for node in (visited := list(self.roots)):
            for count, child in enumerate(self.children.get(node, ()), 1):
                self.arrival_times[child] = self.arrival_times[node] + count * copy_times[node] + HOP_COPY_COUNT
                visited.append(child)
        self._arrival_order = sorted(relays, key=self.arrival_times.__getitem__)

    def can_connect(self, first: int, second: int) -> bool:
        classes = self._classes
        is_known = first != second and first in classes and second in classes
        return is_known and can_connect(classes[first], classes[second])

    def list_sources(self, node_id: int) -> list[int]:
        """Return the parent of `node_id` or, for a root, the other roots."""
        if node_id in self.roots:
            return [node for node in self.roots if node != node_id]
        return [self.parents[node_id]] if node_id in self.parents else []

    def iterate_backups(self, node_id: int, generator: random.Random) -> Iterator[int]:
        """Yield relays to which `node_id` can connect, at random. Those that receive just before it come first."""
        order = self._arrival_order
        end = bisect.bisect_left(order, self.arrival_times.get(node_id, math.inf), key=self.arrival_times.__getitem__)
        near_nodes = order[end // 3 : max(end, 2 * ROOT_COUNT)]
        near_nodes = generator.sample(near_nodes, min(NEAR_DRAW_COUNT, len(near_nodes)))
        yield from (node for node in near_nodes if self.can_connect(node_id, node))
        nodes = [node for node in order if self.can_connect(node_id, node)]
        yield from generator.sample(nodes, len(nodes))

    def _build_subtrees(self, ranks: list[int], bounds: list[float]) -> list[int]:
        """Return the heads of the intervals between `bounds`. `ranks` are their nodes, ordered by position."""
        if len(ranks) < len(bounds):
            return [self._relays[rank] for rank in sorted(ranks)]
        indices = [0, *(bisect.bisect_left(ranks, bound, key=self._positions.__getitem__) for bound in bounds[1:-1])]
        heads = []
        for index, (first, last) in enumerate(itertools.pairwise([*indices, len(ranks)])):
            if members := ranks[first:last]:
                members.remove(rank := min(members))
                heads.append((-len(members), rank))
                if members:
                    start, width = bounds[index], bounds[index + 1] - bounds[index]
                    inner_bounds = [start + width * bound for bound in self._bounds]
                    self.children[self._relays[rank]] = self._build_subtrees(members, inner_bounds)
        return [self._relays[rank] for _, rank in sorted(heads)]

    def _attach_leaves(self, relays: list[int]) -> None:
        """Consistent hashing with bounded loads. `relays` are ordered by position."""
        stride, leaves = self._shape.stride, defaultdict[Reachability, list[int]](list)
        for node in sorted(self._classes.keys() - set(relays)):
            leaves[self._classes[node]].append(node)
        for reachability, nodes in leaves.items():
            usable_classes = {other for other in range(16) if can_connect(reachability, other)}
            holders = [node for node in relays if self._classes[node] in usable_classes] or relays
            positions = [holder * stride % 1 for holder in holders]
            child_counts = [len(self.children.get(holder, ())) for holder in holders]
            max_count = math.ceil(LEAF_LOAD_FACTOR * (len(nodes) + sum(child_counts)) / len(holders))
            free_counts = [max(0, max_count - count) for count in child_counts]
            self.leaf_fan_outs.update(dict.fromkeys(holders, max_count))
            for node in nodes:
                index = bisect.bisect_left(positions, node * stride % 1) % len(holders)
                while not free_counts[index]:
                    index = (index + 1) % len(holders)
                free_counts[index] -= 1
                self.children.setdefault(holders[index], []).append(node)
