"""The overlay on which short, self-verifying messages are flooded. The beacon orders the relays anew in each epoch.

Positions count from the first root, in the order in which a message is expected to arrive. Each
other relay has a parent in a push tree, and its two predecessors, which lie in other subtrees, as backup sources.
A de Bruijn graph spreads a message that starts anywhere else. A member that is no relay is a leaf of three relays.
"""

import functools
import heapq
import itertools
from collections.abc import Sequence

from loom_mesh.chain.records import Kind, Topic

DEGREE = 3
MAX_SMALL_RELAY_COUNT = 72
MAX_CHILD_COUNT = 6
FORWARDING_DELAY = 2  # From a relay's receipt of a message to its first child's, in transmissions of that message.
SECTOR_COUNT = 8  # The aggregators of a topic fit in one sector.
SECTOR_STRIDE = 3  # Keeps consecutive topics apart.
_PHASES = {Kind.PROPOSE: -1, Kind.PREPARE: 1, Kind.COMMIT: 2, Kind.TIMEOUT: 3}


def count_roots(relay_count: int) -> int:
    """Each root costs every voter of a flat tree one more copy of its vote."""
    return 2 if relay_count <= MAX_SMALL_RELAY_COUNT else 3


def get_root_position(topic: Topic, relay_count: int) -> int:
    """Return the index of the first root of `topic`.

    The votes of views 0 to 2 load different sectors of the relays. A later proposal takes the sector of the commit
    votes of the view that failed.
    """
    number = max(0, _PHASES.get(topic.kind, 0) + _PHASES[Kind.TIMEOUT] * topic.index)
    return SECTOR_STRIDE * number * relay_count // SECTOR_COUNT + topic.index // 3


@functools.lru_cache(maxsize=8)
def build_push_tree(relay_count: int) -> list[list[int]]:
    """Return the children of each position. As in the postal model, a relay keeps sending while its children start."""
    children: list[list[int]] = [[] for _ in range(relay_count)]
    arrivals = [(FORWARDING_DELAY, root) for root in range(count_roots(relay_count))]
    for position in range(count_roots(relay_count), relay_count):
        time, parent = heapq.heappop(arrivals)
        children[parent].append(position)
        if len(children[parent]) < MAX_CHILD_COUNT:
            heapq.heappush(arrivals, (time + 1, parent))
        heapq.heappush(arrivals, (time + FORWARDING_DELAY, position))
    return children


def list_backup_targets(position: int, relay_count: int) -> list[int]:
    """Return the positions for which `position` is a backup source. A root is one for the other roots too."""
    roots = range(position) if position < count_roots(relay_count) else ()
    return [*roots, *((position + offset) % relay_count for offset in range(1, DEGREE))]


def list_de_bruijn_targets(position: int, relay_count: int) -> list[int]:
    if relay_count <= DEGREE + 1:
        return list(range(relay_count))
    # The three sources of a position start with different targets.
    offsets = ((offset + DEGREE * position // relay_count) % DEGREE for offset in range(DEGREE))
    return [(DEGREE * position + 1 + offset) % relay_count for offset in offsets]


class FloodGraph:
    """The neighbors of one node."""

    def __init__(self, members: Sequence[int], relays: Sequence[int], node_id: int | None) -> None:
        relay_set, count = set(relays), len(relays)
        leaves = list(itertools.filterfalse(relay_set.__contains__, members))
        self.position = relays.index(node_id) if node_id in relay_set else None
        slots = range(0) if self.position is None else range(self.position, DEGREE * len(leaves), count)
        # Of the three slots of a leaf, its index selects the one that pushes, so that all relays push equally often.
        self.pushed_leaves = [leaves[slot // DEGREE] for slot in slots if slot % DEGREE == slot // DEGREE % DEGREE]
        self.leaves = [leaves[slot // DEGREE] for slot in slots]
        self._relays = relays
        self.de_bruijn_targets = self.list_rotated_targets(0)
        self.leaf_sources = (
            [relays[(DEGREE * leaves.index(node_id) + offset) % count] for offset in range(DEGREE)]
            if relays and node_id in leaves
            else []
        )

    def list_rotated_targets(self, rotation: int) -> list[int]:
        """Return this node's targets in the de Bruijn graph whose positions are shifted by `rotation`."""
        count = len(self._relays)
        positions = [] if self.position is None else list_de_bruijn_targets((self.position + rotation) % count, count)
        return [self._relays[(position - rotation) % count] for position in positions]
