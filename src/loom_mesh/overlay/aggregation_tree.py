"""A fixed hierarchy of ranges over a committee, with several sets of aggregators for each range.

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
SET_COUNT = 8
FIRST_COPY_COUNT = 2  # The other aggregators of a set get a vote only if its certificate is late.
CONTRIBUTION_BYTES = 150  # At IP level, without the bitmap.
_PHASES = {Kind.HEARTBEAT: 0, Kind.PREPARE: 1, Kind.COMMIT: 2}


class AggregationTree:
    def __init__(self, committee_size: int, relays: Sequence[int], topic: Topic) -> None:
        """The topics of an epoch take consecutive runs of `relays`, so that all relays get about the same load."""
        if topic.index:  # Adjacent silent relays must not fail several views.
            relays = shuffle_nodes(relays, topic.index, relays[:SET_COUNT])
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
        set_size = 3 if 2 * len(relays) > committee_size else 4
        self._set_sizes = [
            min(len(relays), set_size - (level == 1 and is_aligned)) for level in range(len(self._spans))
        ]
        # Only the first copies count, so that idle aggregators overlap with those of the next range.
        self._strides = [
            min(size, FIRST_COPY_COUNT) if level == 1 else size for level, size in enumerate(self._set_sizes)
        ]
        self._first_slots, slot_count = {}, 0
        for level in range(self.root_level, 0, -1):
            self._first_slots[level] = slot_count
            slot_count += self._strides[level] * self.count_ranges(level)
        self._first_position = slot_count * (_PHASES.get(topic.kind, 3))

    def count_ranges(self, level: int) -> int:
        return math.ceil(self._size / self._spans[level])

    def get_range(self, level: int, index: int) -> range:
        return range(index * self._spans[level], min(self._size, (index + 1) * self._spans[level]))

    def get_parent_index(self, level: int, index: int) -> int:
        return index * self._spans[level] // self._spans[level + 1]

    def list_aggregators(self, level: int, index: int, set_index: int) -> list[int]:
        count, size = len(self._relays), self._set_sizes[level]
        first = self._first_position + self._first_slots[level] + self._strides[level] * index
        first += set_index * max(size, count // SET_COUNT)
        return [self._relays[(first + offset) % count] for offset in range(size)]

    def is_aggregator(self, node_id: int | None, level: int, index: int) -> bool:
        return any(node_id in self.list_aggregators(level, index, set_index) for set_index in range(SET_COUNT))

    def estimate_inbound_bytes(self, node_id: int | None) -> int:
        """Return the size of the contributions that `node_id` receives in the first attempt."""
        if node_id not in self._relays:
            return 0
        position, total_bytes = self._relays.index(node_id) - self._first_position, 0
        for level, first_slot in self._first_slots.items():
            slot_count, span = self._strides[level] * self.count_ranges(level), self._spans[level - 1]
            role_count = len(range((position - first_slot) % len(self._relays), slot_count, len(self._relays)))
            copy_count = 1 if level == 1 else 2 * self._strides[level - 1]
            child_count = math.ceil(len(self.get_range(level, 0)) / span)
            total_bytes += role_count * child_count * copy_count * (CONTRIBUTION_BYTES + span // 8)
        return total_bytes
