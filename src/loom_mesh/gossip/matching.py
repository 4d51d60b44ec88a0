"""Matches each node with one primary and two backup sources in every other group, anew in each epoch.

Registered nodes without a group follow one: they receive the delta after that group's members.
"""

import itertools

from loom_mesh.chain.beacon import draw_integer
from loom_mesh.chain.state import Assignment
from loom_mesh.network.messages import ItemId

RANK_COUNT = 3


class Matching:
    def __init__(self, assignment: Assignment, parts_per_slice: int) -> None:
        self._parts_per_slice = parts_per_slice
        self._seed, self._groups = assignment.seed, assignment.groups
        self._followers = sorted(set(assignment.registry).difference(itertools.chain(*self._groups)))

    def _get_shift(self, source_group: int, target_group: int, part_index: int, rank: int) -> int:
        # The stride differs by target and part, so that different backups replace one silent source.
        size = len(self._groups[source_group])
        stride = 1 + (target_group * self._parts_per_slice + part_index) % max(1, (size - 1) // (RANK_COUNT - 1))
        return draw_integer(size, "matching", self._seed, source_group, target_group) + rank * stride

    def list_receivers(self, node_id: int, item: ItemId, target_group: int, is_delta: bool) -> list[list[int]]:
        """Return, by rank, the nodes of `target_group` to which `node_id` offers `item` of its own group."""
        group, part_index = item.group, item.part_index if is_delta else 0
        sources, members = self._groups[group], self._groups[target_group]
        receivers = [*members, *(self._followers[target_group :: len(self._groups)] if is_delta else ())]
        position = sources.index(node_id)
        starts = (
            (position - self._get_shift(group, target_group, part_index, rank)) % len(sources)
            for rank in range(RANK_COUNT)
        )
        skipped_count = len(members) if target_group == group else 0
        return [receivers[skipped_count + start :: len(sources)] for start in starts]

    def list_sources(self, node_id: int, group: int | None) -> list[int]:
        if group is None:
            offset, group = divmod(self._followers.index(node_id), len(self._groups))
            position = len(self._groups[group]) + offset
        else:
            position = self._groups[group].index(node_id)
        return [
            sources[(position + self._get_shift(source_group, group, part_index, rank)) % len(sources)]
            for source_group, sources in enumerate(self._groups)
            if sources and node_id not in sources
            for part_index in range(self._parts_per_slice)
            for rank in range(RANK_COUNT)
        ]
