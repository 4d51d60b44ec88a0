"""A fixed hierarchy of ranges over a committee, with a list of aggregators for each range.

As in Handel, partial aggregates of different ranges are disjoint, so they can be added whoever built them.
Level 0 has one range per member, and the last level is the whole committee.
"""

import math
from collections.abc import Sequence

from loom_mesh.chain.beacon import shuffle_nodes
from loom_mesh.chain.bitmaps import BLOCK_BITS
from loom_mesh.chain.records import Kind, Topic

MAX_FLAT_SIZE = 40
LOWEST_FAN_IN = BLOCK_BITS  # A range that a certificate omits then costs one bit.
MAX_UPPER_FAN_IN = 16
MIN_EXPENDABLE_RANGE_COUNT = 12  # The threshold can then be reached without a few of them.
MAX_AGGREGATOR_COUNT = 32  # Per range.
FIRST_COPY_COUNT = 2  # The other aggregators get a vote only if its certificate is late.
CONTRIBUTION_BYTES = 150  # At IP level, without the bitmap.
_PHASES = {Kind.HEARTBEAT: 0, Kind.PREPARE: 1, Kind.COMMIT: 2}


class AggregationTree:
    def __init__(self, committee_size: int, relays: Sequence[int], topic: Topic) -> None:
        """The topics of an epoch take consecutive runs of `relays`, so that all relays get about the same load."""
        if topic.index:  # Adjacent silent relays must not fail several views.
            relays = shuffle_nodes(relays, topic.index, relays[:MAX_AGGREGATOR_COUNT])
        self._size, self._relays = committee_size, relays
        lowest_count = 1 if committee_size <= MAX_FLAT_SIZE else math.ceil(committee_size / LOWEST_FAN_IN)
        is_aligned = lowest_count >= MIN_EXPENDABLE_RANGE_COUNT
        self._spans = [1, LOWEST_FAN_IN if is_aligned else math.ceil(committee_size / lowest_count)]
        upper_count = next(count for count in range(lowest_count) if MAX_UPPER_FAN_IN**count >= lowest_count)
        fan_in = next(value for value in range(1, MAX_UPPER_FAN_IN + 1) if value**upper_count >= lowest_count)
        while self._spans[-1] < committee_size:
            self._spans.append(self._spans[-1] * fan_in)
        self.root_level = len(self._spans) - 1
        # Where few nodes are public, a third of the relays can be hostile.
        self.max_copy_count = min(len(relays), 3 if 2 * len(relays) > committee_size else 4)
        # By level, how many aggregators get a contribution at once. Later ones overlap with those of the next range.
        self.copy_counts = [0, min(len(relays), FIRST_COPY_COUNT)] + [self.max_copy_count] * (self.root_level - 1)
        self._first_slots, slot_count = {}, 0
        for level in range(self.root_level, 0, -1):
            self._first_slots[level] = slot_count
            slot_count += self.copy_counts[level] * self.count_ranges(level)
        self._first_position = slot_count * (_PHASES.get(topic.kind, 3))

    def count_ranges(self, level: int) -> int:
        return math.ceil(self._size / self._spans[level])

    def get_range(self, level: int, index: int) -> range:
        return range(index * self._spans[level], min(self._size, (index + 1) * self._spans[level]))

    def get_parent_index(self, level: int, index: int) -> int:
        return index * self._spans[level] // self._spans[level + 1]

    def list_aggregators(self, level: int, index: int) -> list[int]:
        first = self._first_position + self._first_slots[level] + self.copy_counts[level] * index
        count = len(self._relays)
        return [self._relays[(first + offset) % count] for offset in range(min(count, MAX_AGGREGATOR_COUNT))]

    def estimate_inbound_bytes(self, node_id: int | None) -> int:
        """Return the size of the contributions that `node_id` receives in the first attempt."""
        if node_id not in self._relays:
            return 0
        position, total_bytes = self._relays.index(node_id) - self._first_position, 0
        for level, first_slot in self._first_slots.items():
            slot_count, span = self.copy_counts[level] * self.count_ranges(level), self._spans[level - 1]
            role_count = len(range((position - first_slot) % len(self._relays), slot_count, len(self._relays)))
            copy_count = 1 if level == 1 else 2 * self.copy_counts[level - 1]
            child_count = math.ceil(len(self.get_range(level, 0)) / span)
            total_bytes += role_count * child_count * copy_count * (CONTRIBUTION_BYTES + span // 8)
        return total_bytes
