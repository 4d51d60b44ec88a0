"""A fixed hierarchy of ranges over a committee, with a list of aggregators for each range.

As in Handel, partial aggregates of different ranges are disjoint, so they can be added whoever built them.
Level 0 has one range per member, and the last level is the whole committee.
"""

import math
from collections.abc import Sequence

from loom_mesh.chain.bitmaps import BLOCK_BITS
from loom_mesh.chain.planner import MAX_FLAT_COMMITTEE_SIZE, SIGNED_MESSAGE_BYTES
from loom_mesh.chain.records import Topic
from loom_mesh.gossip.flood_graph import count_roots, get_root_position

LOWEST_FAN_IN = BLOCK_BITS  # A range that a certificate omits then costs one bit.
MAX_UPPER_FAN_IN = 6  # Upper aggregators receive several versions from each aggregator of a child.
MIN_EXPENDABLE_RANGE_COUNT = 12
SET_SIZE = 3
SET_COUNT = 8
REPORTS_PER_CHILD = 6  # An upper aggregator receives about two versions from each aggregator of a child.


class AggregationTree:
    def __init__(self, committee_size: int, candidates: Sequence[int], topic: Topic) -> None:
        """Upper aggregators come first in the flood of `topic`, so that they stop early. The lowest are its leaves."""
        self._size, self._candidates = committee_size, candidates
        self._root_position = get_root_position(topic, len(candidates))
        self.root_count = count_roots(len(candidates))
        lowest_count = 1 if committee_size <= MAX_FLAT_COMMITTEE_SIZE else math.ceil(committee_size / LOWEST_FAN_IN)
        is_aligned = lowest_count >= MIN_EXPENDABLE_RANGE_COUNT
        self._spans = [1, LOWEST_FAN_IN if is_aligned else math.ceil(committee_size / lowest_count)]
        upper_count = next(count for count in range(lowest_count) if MAX_UPPER_FAN_IN**count >= lowest_count)
        fan_in = next(value for value in range(1, MAX_UPPER_FAN_IN + 1) if value**upper_count >= lowest_count)
        while self._spans[-1] < committee_size:
            self._spans.append(self._spans[-1] * fan_in)
        self.root_level = len(self._spans) - 1

    def count_ranges(self, level: int) -> int:
        return math.ceil(self._size / self._spans[level])

    def is_expendable(self, level: int) -> bool:
        """Return whether the threshold can usually be reached without any one range of `level`."""
        return self.count_ranges(level) >= MIN_EXPENDABLE_RANGE_COUNT

    def get_range(self, level: int, index: int) -> range:
        return range(index * self._spans[level], min(self._size, (index + 1) * self._spans[level]))

    def get_parent_index(self, level: int, index: int) -> int:
        return index * self._spans[level] // self._spans[level + 1]

    def list_child_indices(self, level: int, index: int) -> range:
        members, span = self.get_range(level, index), self._spans[level - 1]
        return range(members.start // span, math.ceil(members.stop / span))

    def _list_set(self, level: int, index: int, set_index: int) -> list[int]:
        count = len(self._candidates)
        if level == 1 < self.root_level:
            range_number = -1 - index
        else:
            range_number = index + sum(map(self.count_ranges, range(level + 1, self.root_level + 1)))
        first = self._root_position + SET_SIZE * range_number + set_index * max(SET_SIZE, count // SET_COUNT)
        return [self._candidates[(first + offset) % count] for offset in range(min(SET_SIZE, count))]

    def list_aggregators(self, level: int, index: int, attempt: int) -> list[int]:
        """Attempts cycle through the sets."""
        aggregators = self._list_set(level, index, attempt % SET_COUNT)
        return aggregators[:2] if attempt == 0 and self.is_expendable(level) else aggregators

    def estimate_inbound_bytes(self, node_id: int | None) -> int:
        """Return the size of the contributions that `node_id` receives without asking."""
        return sum(
            len(self.list_child_indices(level, index))
            * (1 if level == 1 else REPORTS_PER_CHILD)
            * (SIGNED_MESSAGE_BYTES + self._spans[level - 1] // 8)
            for level in range(1, self.root_level + 1)
            for index in range(self.count_ranges(level))
            if node_id in self.list_aggregators(level, index, 0)
        )

    def is_aggregator(self, node_id: int | None, level: int, index: int) -> bool:
        return any(node_id in self._list_set(level, index, set_index) for set_index in range(SET_COUNT))
