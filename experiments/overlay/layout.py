"""The edges of one era: the vote tree with its standbys, the broadcast mesh, and the sources of each merger's inputs.

Every node derives the same layout from the era's seed, groups and declared links. A node's id indexes `members`.
"""

import math
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Final, NamedTuple

from experiments.overlay.byte_table import (
    AGGREGATOR_MAX_DEGREE,
    CELL_COPY_COUNT,
    COPY_COUNT,
    FAN_IN,
    MAX_DEGREE,
    ROOT_COPY_COUNT,
    SOURCE_DUTIES,
    ByteTable,
    Duty,
    list_upper_fan_ins,
)
from experiments.overlay.facts import divide_up
from loom_mesh.chain.beacon import draw_integer, shuffle_nodes

SYMMETRIC: Final = 1
PUNCHABLE: Final = 2
PUBLIC: Final = 3
GROUP_DEGREE: Final = 4
OUTER_DEGREE: Final = 3
MIN_AGGREGATOR_WEIGHT: Final = 0.6
MESH_SAMPLE_COUNT: Final = 16


class Member(NamedTuple):
    """What the chain records of a node's declarations."""

    reachability: int
    weight: float  # The declared uplink over the planned one, at most 1.5.
    is_timely: bool  # Its declared speed finishes its group's task in time, so it can be a source of sketches.


class InputEdge(NamedTuple):
    source: int
    merger: int
    merge: int
    input_index: int  # Into `ChainFacts.list_producers(merge)`.


class Rotation(NamedTuple):
    """One of `stride` sequences that partition each pass over `nodes`. Each sequence eventually visits all nodes."""

    nodes: Sequence[int]
    offset: int
    stride: int

    def get_node(self, position: int) -> int:
        return self.nodes[(self.offset + position * self.stride) % len(self.nodes)]


@dataclass(eq=False)
class VoteRange:
    """A subtree of voters. Level 1 is a cell, and level 2 a group."""

    level: int
    voters: list[int]
    children: list["VoteRange"]
    needs_public: bool = False
    aggregators: list[int] = field(default_factory=list)
    parents: list["VoteRange"] = field(default_factory=list)  # A group has two: for view 0, and for later views.
    standbys: list[Rotation] = field(default_factory=list)  # The preferred pool, then all that the children can reach.

    def get_candidate(self, position: int) -> int:
        """Return an aggregator, or from `len(aggregators)` on a standby. All children iterate in this order."""
        if position < len(self.aggregators):
            return self.aggregators[position]
        position -= len(self.aggregators)
        preferred, others = self.standbys
        if position < len(preferred.nodes):
            return preferred.get_node(position)
        return others.get_node(position - len(preferred.nodes))

    def get_parent(self, view: int) -> "VoteRange":
        return self.parents[-1 if view else 0]


def can_connect(first: Member, second: Member) -> bool:
    return first.reachability + second.reachability > PUBLIC


def create_rotation(nodes: Sequence[int], offset: int, sequence_count: int) -> Rotation:
    while nodes and math.gcd(sequence_count, len(nodes)) > 1:
        sequence_count += 1
    return Rotation(nodes, offset, sequence_count)


class Layout:
    def __init__(self, table: ByteTable, members: Sequence[Member], groups: Sequence[Sequence[int]], seed: bytes):
        if not any(member.reachability == PUBLIC for member in members):
            raise ValueError(f"none of the {len(members)} members is public, so no path can be opened")
        self.table, self.members, self.groups, self.seed = table, members, groups, seed
        self.group_indices = {node: group for group, nodes in enumerate(groups) for node in nodes}
        self.duties: list[list[Duty]] = [[Duty.MEMBER] for _ in members]
        self.ranges: list[VoteRange] = []
        self.cells: dict[int, VoteRange] = {}  # By voter.
        self.neighbors: list[list[int]] = [[] for _ in members]
        self.input_edges: list[InputEdge] = []
        self._order = shuffle_nodes(range(len(members)), "layout", seed)
        self._ranks = {node: rank for rank, node in enumerate(self._order)}
        self._reachable_nodes = {
            level: [node for node in self._order if members[node].reachability >= level]
            for level in (PUNCHABLE, PUBLIC)
        }
        self._build_vote_tree()
        self._draw_standbys()
        self._build_mesh()
        self._build_input_edges()

    def draw_neighbor(self, node: int, draw_seed: bytes, is_in_group: bool) -> int:
        """Return a further mesh neighbor, which may be `node` itself.

        Of the nodes that use one `draw_seed`, few draw the same one: about two in a registry like the benchmark's.
        """
        level = PUBLIC if self.members[node].reachability == SYMMETRIC else PUNCHABLE
        nodes, rank = self._reachable_nodes[level], self._ranks[node]
        if is_in_group:
            group = self.groups[self.group_indices[node]]
            nodes = [other for other in group if self.members[other].reachability >= level] or nodes
            rank = group.index(node)
        return nodes[(rank + draw_integer(len(nodes), "neighbor", draw_seed)) % len(nodes)]

    def list_peers(self) -> list[set[int]]:
        """Return, by node, the peers to which it needs a path when the era starts."""
        pairs = [(node, peer) for node, peers in enumerate(self.neighbors) for peer in peers]
        pairs += [(edge.source, edge.merger) for edge in self.input_edges]
        for vote_range in self.ranges:
            pairs += [(child, node) for child in self.list_children(vote_range) for node in vote_range.aggregators]
        peers: list[set[int]] = [set() for _ in self.members]
        for first, second in pairs:
            if first != second:
                peers[first].add(second)
                peers[second].add(first)
        return peers

    def list_children(self, vote_range: VoteRange) -> list[int]:
        if vote_range.level == 1:
            return vote_range.voters
        return [node for child in vote_range.children for node in child.aggregators]

    def _is_upper_aggregator(self, node: int) -> bool:
        return any(duty in (Duty.GROUP, Duty.UPPER, Duty.LATER_UPPER) for duty in self.duties[node])

    def _sort_candidates(self, nodes: Sequence[int], level: int, prefers_idle_groups: bool) -> list[int]:
        """Order the nodes of at least reachability `level` by their suitability for one more range."""
        merge_count = self.table.facts.merge_count if prefers_idle_groups else 0
        return sorted(
            (node for node in nodes if self.members[node].reachability >= level),
            key=lambda node: (
                sum(duty not in (Duty.MEMBER, Duty.RELAY) for duty in self.duties[node]),
                self.members[node].weight < MIN_AGGREGATOR_WEIGHT,
                self.group_indices[node] < merge_count,
                self._ranks[node],
            ),
        )

    def _add_range(self, vote_range: VoteRange, aggregators: list[int], duty: Duty) -> VoteRange:
        vote_range.aggregators = aggregators
        for node in aggregators:
            self.duties[node].append(duty)
        for child in vote_range.children:
            child.parents.append(vote_range)
        self.ranges.append(vote_range)
        return vote_range

    def _add_upper_range(self, level: int, children: list[VoteRange], copy_count: int, duty: Duty) -> VoteRange:
        voters = [node for child in children for node in child.voters]
        aggregators = self._sort_candidates(self._order, PUNCHABLE, True)[:copy_count]
        return self._add_range(VoteRange(level, voters, children), aggregators, duty)

    def _build_cells(self, group: Sequence[int]) -> list[VoteRange]:
        """Voters behind symmetric NATs share cells, since only those cells need public aggregators."""
        voters, cells = sorted(group, key=lambda node: self.members[node].reachability), []
        for start in range(0, len(voters), FAN_IN):
            cell = VoteRange(1, voters[start : start + FAN_IN], [])
            cell.needs_public = self.members[voters[start]].reachability == SYMMETRIC
            level, copy_count = (PUBLIC, CELL_COPY_COUNT + 1) if cell.needs_public else (PUNCHABLE, CELL_COPY_COUNT)
            candidates = [node for node in self._sort_candidates(group, level, False) if len(self.duties[node]) == 1]
            if len(candidates) < copy_count:
                candidates += [
                    node for node in self._sort_candidates(self._order, level, True) if node not in candidates
                ]
            cells.append(self._add_range(cell, candidates[:copy_count], Duty.CELL))
            self.cells.update(dict.fromkeys(cell.voters, cell))
        return cells

    def _build_vote_tree(self) -> None:
        cell_lists = [self._build_cells(group) for group in self.groups]
        group_ranges = [self._add_upper_range(2, cells, COPY_COUNT, Duty.GROUP) for cells in cell_lists]
        fan_ins = list_upper_fan_ins(len(self.groups))
        for duty in (Duty.UPPER, Duty.LATER_UPPER):
            ranges = group_ranges
            for level, fan_in in enumerate(fan_ins, 3):
                count = divide_up(len(ranges), fan_in)
                copy_count = ROOT_COPY_COUNT if count == 1 else COPY_COUNT
                ranges = [
                    self._add_upper_range(level, ranges[index::count], copy_count, duty) for index in range(count)
                ]
        for node, duties in enumerate(self.duties):
            if not self._is_upper_aggregator(node):
                duties.append(Duty.RELAY)

    def _draw_standbys(self) -> None:
        """Cells prefer their own group, and higher ranges the groups that do not merge."""
        merge_count = self.table.facts.merge_count
        free_nodes = [
            node
            for node in self._reachable_nodes[PUNCHABLE]
            if self.duties[node] == [Duty.MEMBER, Duty.RELAY] and self.members[node].weight >= MIN_AGGREGATOR_WEIGHT
        ]
        upper_ranges = [vote_range for vote_range in self.ranges if vote_range.level > 1]
        idle_nodes = [node for node in free_nodes if self.group_indices[node] >= merge_count]
        if len(idle_nodes) < 3 * len(upper_ranges):
            idle_nodes = free_nodes
        for index, vote_range in enumerate(upper_ranges):
            vote_range.standbys.append(create_rotation(idle_nodes, index, len(upper_ranges)))
        for group, group_range in enumerate(upper_ranges[: len(self.groups)]):
            nodes = [node for node in free_nodes if self.group_indices[node] == group]
            public_nodes = [node for node in reversed(nodes) if self.members[node].reachability == PUBLIC]
            for index, cell in enumerate(group_range.children):
                pool = public_nodes if cell.needs_public else nodes
                cell.standbys.append(create_rotation(pool, index, len(group_range.children)))
        for index, vote_range in enumerate(self.ranges):
            nodes = self._reachable_nodes[PUBLIC if vote_range.needs_public else PUNCHABLE]
            vote_range.standbys.append(create_rotation(nodes, index, len(self.ranges)))

    def _build_mesh(self) -> None:
        """Each node takes the least loaded of a drawn sample. A node that has no edge yet may exceed a peer's bound."""
        members, neighbors = self.members, self.neighbors
        max_degrees = [MAX_DEGREE if Duty.RELAY in duties else AGGREGATOR_MAX_DEGREE for duties in self.duties]
        for is_in_group, degree in ((True, GROUP_DEGREE), (False, OUTER_DEGREE)):
            degrees: Counter[int] = Counter()
            spare_count = OUTER_DEGREE if is_in_group else 0
            for node in sorted(self._order, key=lambda node: members[node].reachability):
                level = PUBLIC if members[node].reachability == SYMMETRIC else PUNCHABLE
                pool = self.groups[self.group_indices[node]] if is_in_group else self._reachable_nodes[level]
                if not is_in_group:
                    indices = [draw_integer(len(pool), self.seed, node, index) for index in range(MESH_SAMPLE_COUNT)]
                    pool = [pool[index] for index in indices]
                else:
                    pool = shuffle_nodes(pool, "mesh", self.seed, node)
                pool = [peer for peer in pool if peer != node and can_connect(members[node], members[peer])]
                for peer in sorted(pool, key=lambda peer: (degrees[peer] + 1) / members[peer].weight):
                    if degrees[node] >= degree or len(neighbors[node]) + spare_count >= max_degrees[node]:
                        break
                    is_isolated = not (is_in_group or neighbors[node])
                    has_room = len(neighbors[peer]) + spare_count < max_degrees[peer]
                    if peer not in neighbors[node] and (has_room or is_isolated):
                        neighbors[node].append(peer)
                        neighbors[peer].append(node)
                        degrees.update((node, peer))
        for duties, peers in zip(self.duties, neighbors, strict=True):
            duties += [Duty.NEIGHBOR] * len(peers)

    def _build_input_edges(self) -> None:
        """A merger without a source for an input gets it from its group's mesh. Aggregators are never sources."""
        facts, members = self.table.facts, self.members
        upload_bytes: Counter[int] = Counter()
        part_counts: Counter[tuple[int, int]] = Counter()
        relays = [[node for node in group if Duty.RELAY in self.duties[node]] for group in self.groups]
        for merge in range(facts.merge_count):
            stage = facts.get_merge_stage(merge)
            mergers = sorted(relays[merge % facts.group_count], key=lambda node: members[node].reachability)
            for merger in mergers if merge < facts.group_count else ():
                self.duties[merger].append(Duty.MERGER)
            part_bytes, max_count = facts.part_bytes[stage], self.table.count_max_source_parts(stage)
            for input_index, producer in enumerate(facts.list_producers(merge)):
                holders = [
                    node
                    for node in relays[producer % facts.group_count]
                    if Duty.CELL not in self.duties[node] and (stage or members[node].is_timely)
                ]
                for merger in mergers:
                    sources = [
                        node
                        for node in holders
                        if node == merger
                        or (part_counts[node, stage] < max_count and can_connect(members[node], members[merger]))
                    ]
                    if not sources:
                        continue
                    source = min(sources, key=lambda node: (upload_bytes[node] + part_bytes) / members[node].weight)
                    source = merger if merger in sources else source
                    upload_bytes[source] += part_bytes * (source != merger)
                    part_counts[source, stage] += source != merger
                    self.duties[source] += [SOURCE_DUTIES[stage]] * (source != merger)
                    self.input_edges.append(InputEdge(source, merger, merge, input_index))
