"""Builds the trees of the exchange greedily: each receiver in turn gets the parent that can deliver first.

Every node builds the delta's trees over the whole era, so the inner loop avoids function calls.
"""

import functools
import itertools
from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from heapq import heappop, heappush, heapreplace
from typing import TypeAlias

from loom_mesh.chain.links import get_reachability
from loom_mesh.chain.reachability import can_connect

FORWARDING_DELAY = 0.5  # In transmissions of one chunk at the planned rate, like all times in a tree.

_Heap: TypeAlias = list[tuple[float, int]]  # Holders, each under a lower bound on the time of its next delivery.


@dataclass
class Tree:
    sources: Sequence[int]
    receivers: Sequence[int]  # Ascending. They may include sources.
    arrival_times: dict[int, float]  # Of all its nodes, each after its parent. Sources have time 0.
    producers: Sequence[int] = ()  # All nodes that compute the chunk, including those that are too slow to be sources.
    parents: dict[int, int] = field(default_factory=dict)
    child_counts: Counter[int] = field(default_factory=Counter)
    reserves: frozenset[int] = frozenset()  # They have parents, but usually no lease, and are no `receivers`.

    def list_usual_children(self, node_id: int) -> list[int]:
        edges = self.parents.items() if self.child_counts[node_id] else ()
        return [child for child, parent in edges if parent == node_id and child not in self.reserves]

    @functools.cached_property
    def end_time(self) -> float:
        return max([1.0, *self.arrival_times.values()])

    def get_arrival_time(self, node_id: int) -> float:
        return self.arrival_times.get(node_id, self.end_time)


class _Holders:
    """The nodes of one tree that can take a further child."""

    def __init__(self, tree: Tree, links: set[int]) -> None:
        heaps: dict[int, _Heap] = {get_reachability(link): [] for link in links}
        self.tree, self.heaps = tree, {link: heaps[get_reachability(link)] for link in links}
        self.usable_heaps = {  # By the link of a receiver.
            link: [heap for other, heap in heaps.items() if can_connect(get_reachability(link), other)]
            for link in links
        }


def build_trees(
    sources: Sequence[Sequence[int]],
    receivers: Sequence[list[int]],
    links: Mapping[int, int],
    durations: Mapping[int, float],
    max_child_counts: Mapping[int, int],
    has_relays: bool,
) -> list[Tree]:
    """Build trees that use the uplinks at the same time. `max_child_counts` limits each holder in all of them."""
    free_counts, idle_times = dict(max_child_counts), dict.fromkeys(max_child_counts, 0.0)
    used_links = set(map(links.__getitem__, itertools.chain(*sources, *receivers)))
    trees, orders = [], []
    for nodes, others in zip(sources, receivers, strict=True):
        order = dict.fromkeys(others)
        trees.append(tree := Tree(nodes, sorted(order), dict.fromkeys(nodes, 0.0), nodes))
        holders = _Holders(tree, used_links)
        for source in nodes:
            heappush(holders.heaps[links[source]], (FORWARDING_DELAY + durations[source], source))
        orders.append(zip(itertools.repeat(holders), itertools.filterfalse(set(nodes).__contains__, order)))

    def attach_receiver(holders: _Holders, receiver: int) -> bool:
        arrival_times, usable_heaps = holders.tree.arrival_times, holders.usable_heaps[links[receiver]]
        while True:
            heap = None
            for other in usable_heaps:
                if other and (heap is None or other[0] < heap[0]):
                    heap = other
            if heap is None:
                return False
            time, parent = heap[0]
            if free_counts[parent] <= 0:
                heappop(heap)
            elif time < (later_time := idle_times[parent] + durations[parent]):  # It has sent in another tree.
                heapreplace(heap, (later_time, parent))
            else:
                break
        holders.tree.parents[receiver] = parent
        arrival_times[receiver] = idle_times[parent] = time
        free_counts[parent] -= 1
        heapreplace(heap, (time + durations[parent], parent))
        if has_relays and free_counts[receiver] > 0:
            start_time = max(idle_times[receiver], time + FORWARDING_DELAY)
            heappush(holders.heaps[links[receiver]], (start_time + durations[receiver], receiver))
        return True

    pending = list(filter(None, itertools.chain(*itertools.zip_longest(*orders))))
    for _ in range(2):  # A receiver may be able to connect only to one that comes later.
        pending = [item for item in pending if not attach_receiver(*item)]
    end_time = max(idle_times.values(), default=0.0) or 1.0
    for holders, node in pending:
        holders.tree.arrival_times[node] = end_time
    for tree in trees:
        tree.child_counts.update(tree.parents.values())
    return trees
