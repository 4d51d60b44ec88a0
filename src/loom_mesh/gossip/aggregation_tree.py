"""A fixed hierarchy of ranges over a committee, with a list of aggregators for each range.

As in Handel, partial aggregates of different ranges are disjoint, so they can be added whoever built them.
Level 0 has one range per member, and the last level is the whole committee.
"""

import math
from collections.abc import Sequence

MAX_FLAT_COMMITTEE_SIZE = 24
LOWEST_FAN_IN = 16
UPPER_FAN_IN = 8  # Upper aggregators receive several versions from each of two aggregators per child.
SET_SIZE = 3
SET_COUNT = 8


class AggregationTree:
    def __init__(self, committee_size: int, candidates: Sequence[int], role_index: int) -> None:
        """Trees with different `role_index` use different candidates, as far as there are enough."""
        self._size, self._candidates, self._role_index = committee_size, candidates, role_index
        lowest_count = 1 if committee_size <= MAX_FLAT_COMMITTEE_SIZE else math.ceil(committee_size / LOWEST_FAN_IN)
        self._spans = [1, math.ceil(committee_size / lowest_count)]
        while self._spans[-1] < committee_size:
            self._spans.append(self._spans[-1] * UPPER_FAN_IN)
        self.root_level = len(self._spans) - 1

    def count_ranges(self, level: int) -> int:
        return math.ceil(self._size / self._spans[level])

    def get_range(self, level: int, index: int) -> range:
        return range(index * self._spans[level], min(self._size, (index + 1) * self._spans[level]))

    def get_parent_index(self, level: int, index: int) -> int:
        return index * self._spans[level] // self._spans[level + 1]

    def _list_ranked(self, level: int, index: int, ranks: range) -> list[int]:
        upper_counts = [self.count_ranges(upper) for upper in range(2, self.root_level + 1)]
        if level == 1:
            first, stride = 4 * SET_SIZE * sum(upper_counts) + index, self.count_ranges(1)
        else:
            first, stride = sum(upper_counts[: level - 2]) + index, sum(upper_counts)
        positions = (first + (SET_SIZE * self._role_index + rank) * stride for rank in ranks)
        count = len(self._candidates)
        # The second term moves on by one whenever the stride would revisit a candidate.
        return [
            self._candidates[(position + position // math.lcm(stride, count)) % count]
            for position in positions
            if count
        ]

    def list_aggregators(self, level: int, index: int, attempt: int) -> list[int]:
        """Retries alternate between the first set and a cycle of others, so that unsynchronized senders meet."""
        if attempt == 0:
            return self._list_ranked(level, index, range(SET_SIZE if level == self.root_level else 2))
        first = SET_SIZE * (1 + attempt // 2 % (SET_COUNT - 1)) if attempt % 2 else 0
        return self._list_ranked(level, index, range(first, first + SET_SIZE))

    def is_aggregator(self, node_id: int | None, level: int, index: int) -> bool:
        return node_id in self._list_ranked(level, index, range(SET_SIZE * SET_COUNT))
