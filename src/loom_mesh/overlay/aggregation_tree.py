"""The ordered candidates that may aggregate each range of the vote tree for one topic.

A range's long-lived aggregators come first. Public relays follow, which are drawn for the epoch. All children of a
range go through the same list, so their contributions eventually meet at one honest node.
"""

import math
from collections.abc import Sequence

from loom_mesh.chain.beacon import shuffle_nodes
from loom_mesh.chain.records import Kind, Topic
from loom_mesh.chain.thresholds import VIEWS_PER_ROUND
from loom_mesh.chain.vote_tree import CELL_COPY_COUNT, VoteRange, VoteTree, get_set_index

MAX_RELAY_COUNT = 32  # Per range.
_PHASES = {Kind.HEARTBEAT: 0, Kind.PREPARE: 1, Kind.COMMIT: 2}


class AggregationTree:
    def __init__(self, tree: VoteTree, relays: Sequence[int], topic: Topic) -> None:
        """A flat tree has only relays, of which the topics of an epoch take consecutive ones.

        Views after that of the default block also start with relays: their number has no bound, and a stall closes the
        paths between NATs.
        """
        self.starts_with_relays = tree.is_flat or topic.index > VIEWS_PER_ROUND
        self.vote_tree, self.topic, self._relays, self._first_position = tree, topic, relays, 0
        self.set_index = get_set_index(topic)
        self._candidates: dict[VoteRange, list[int]] = {}
        self._stride = sum(map(len, tree.levels))  # Each round of escalation then spreads over all relays.
        while relays and math.gcd(self._stride, len(relays)) > 1:
            self._stride += 1
        if tree.is_flat:
            self._first_position = min(len(relays), CELL_COPY_COUNT) * _PHASES.get(topic.kind, len(_PHASES))
        if self.starts_with_relays and topic.index:  # Adjacent silent relays must not fail several views.
            self._relays = shuffle_nodes(relays, topic.index, relays[:MAX_RELAY_COUNT])

    def find_parent(self, level: int, index: int) -> VoteRange | None:
        """Return the range to which range `index` of `level` contributes, if both exist."""
        tree = self.vote_tree
        if level == 0:
            return tree.cells[tree.committee[index]] if index < len(tree.committee) else None
        return (
            tree.levels[level][index].parent if level < len(tree.levels) and index < len(tree.levels[level]) else None
        )

    def list_candidates(self, vote_range: VoteRange) -> list[int]:
        if vote_range not in self._candidates:
            first = self._first_position + sum(map(len, self.vote_tree.levels[: vote_range.level])) + vote_range.index
            count = len(self._relays)
            relays = [
                self._relays[(first + step * self._stride) % count] for step in range(min(count, MAX_RELAY_COUNT))
            ]
            aggregators = vote_range.order_aggregators(self.set_index)
            nodes = relays + aggregators if self.starts_with_relays else aggregators + relays
            self._candidates[vote_range] = list(dict.fromkeys(nodes))
        return self._candidates[vote_range]

    def count_max_copies(self) -> int:
        """Return how many relays of a flat tree get a vote at once after a late certificate."""
        return 3 if 2 * len(self._relays) > len(self.vote_tree.committee) else 4  # A third of few can be hostile.
