"""The long-lived tree along which votes and heartbeats are aggregated. Every node derives it from the chain.

As in Handel, aggregates of different ranges are disjoint, so they can be added whoever built them. A range is an
aligned block of hashed node ids, so a change of the registry affects only the ranges that contain it. All ranges thus
have the same share of newcomers, which vote later, and reach their milestones together.

A range's aggregators are its own members with the lowest keys that have no other role. They form two sets, which
alternate by topic. That halves the load of failed views on each, and makes each set the standby of the other.
"""

import bisect
import functools
import itertools
from collections.abc import Iterator, Sequence, Set
from dataclasses import dataclass, field
from typing import TypeVar

import numpy as np

from loom_mesh.chain.absence import SUSPECT_MISS_COUNT
from loom_mesh.chain.bitmaps import build_mask, select_members
from loom_mesh.chain.node_ids import create_id_array
from loom_mesh.chain.pace import get_pace_seconds
from loom_mesh.chain.profile_table import Flags, IntegerArray
from loom_mesh.chain.reachability import PUNCHABLE
from loom_mesh.chain.records import Kind, Topic
from loom_mesh.chain.relay_tree import CONNECTABLE
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.tree_keys import draw_tree_keys

MAX_FLAT_SIZE = 40  # Up to this size, the root is the only range, and public nodes aggregate it in rotation.
MAX_CELL_SIZE = 36  # Voters in a range of level 1.
FAN_IN = 6  # The ratio of the largest ranges of consecutive levels.
CELL_COPY_COUNT = 2  # The size of a set.
COPY_COUNT = 3  # Above the cells, and in cells of public aggregators, of which a third can be hostile.
SET_COUNT = 2
MIN_FAST_UPLINK_SHARE = 0.6  # Of the planned rate.
MIN_FASTEST_UPLINK_SHARE = 1.3  # Such nodes are left to the broadcast, except for those that create certificates.
MIN_TOP_UPLINK_SHARE = 2.5  # For the first root of each set in a deep tree. It usually completes the certificate.
MIN_DEEP_ROOT_LEVEL = 4  # In such a mesh, the two vote phases bound the epoch.
MIN_FAST_NODE_COUNT = 5
MIN_LONG_EPOCH_SECONDS, LONG_EPOCH_RANGE_SECONDS = 60, 32
UNEXPECTED_MISS_COUNT = 2  # One hostile leader can count a miss for a third of the registry.
DEGRADED_EXPECTED_SHARE = 0.85
CONTRIBUTION_BYTES = 150  # At IP level, without the bitmap.
# The reports in view 0: of a range, from all aggregators of one set together, and of all children of its parent.
MAX_MILESTONE_COUNTS, MAX_DEEP_CELL_MILESTONE_COUNTS = (6, 32), (10, 50)
MAX_DISPENSABLE_SHARE = 0.1  # Of the committee.

# The fraction of the square root of 3 spreads any run of ids evenly. With the stride of a broadcast tree, each range
# would be one of its subtrees, which receive the prepare certificate at different times.
_ID_MULTIPLIER, _HASH_BITS = 0xBB67AE85, 32
_KEY_BITS, _ID_BITS = 31, 20
_TOP_RANK, _FASTEST_RANK, _PUBLIC_RANK, _SLOW_RANK, _ROLE_RANK = (1 << _KEY_BITS + _ID_BITS + bit for bit in range(5))
_ABSENT_RANK = 1 << 62

Ids = TypeVar("Ids", int, IntegerArray)


@dataclass(eq=False)
class VoteRange:
    """Level 0 has one range per voter, which the tree does not store."""

    level: int
    index: int  # Within its level.
    span: range  # Of indices into `VoteTree.voters`. Bit 0 of its masks stands for the first.
    voters: Sequence[int]  # Node ids. Voters that cannot punch holes have cells of their own within a span.
    voter_mask: int
    expected_count: int  # The voters that are not known to be absent.
    parent: "VoteRange | None"
    needs_public: bool = False
    children: list["VoteRange"] = field(default_factory=list)
    aggregators: list[int] = field(default_factory=list)

    @property
    def copy_count(self) -> int:
        return CELL_COPY_COUNT if self.level == 1 and not self.needs_public else COPY_COUNT

    @property
    def is_in_deep_tree(self) -> bool:
        return self.parent.is_in_deep_tree if self.parent else self.level >= MIN_DEEP_ROOT_LEVEL

    def count_milestones(self, view: int) -> int:
        """Return at how many signer counts this range reports. After a failed view, bytes outrank latency.

        The signers of a cell scatter most, so most of the votes that wait for a milestone wait there.
        """
        is_fine = self.level == 1 and not view and self.is_in_deep_tree
        max_count, max_received_count = MAX_DEEP_CELL_MILESTONE_COUNTS if is_fine else MAX_MILESTONE_COUNTS
        count = min(max_count, max_received_count // len(self.parent.children)) if self.parent else 0
        return max(self.copy_count, count // 2 if view else count)

    def order_aggregators(self, set_index: int) -> list[int]:
        """Return one set, followed by its standbys. The sets overlap if too few nodes can aggregate."""
        first = set_index * self.copy_count % max(1, len(self.aggregators))
        return self.aggregators[first:] + self.aggregators[:first]

    def list_set(self, set_index: int) -> list[int]:
        return self.order_aggregators(set_index)[: self.copy_count]

    def list_senders(self, set_index: int) -> Sequence[int]:
        return [node for child in self.children for node in child.list_set(set_index)] or self.voters


def get_set_index(topic: Topic) -> int:
    """The two phases of a view use different sets, and so do consecutive views and consecutive heartbeats."""
    return (topic.epoch if topic.kind == Kind.HEARTBEAT else topic.index + (topic.kind != Kind.PREPARE)) % SET_COUNT


def select_fast_nodes(state: ChainState, nodes: Sequence[int], planned_bytes_per_second: float) -> Sequence[int]:
    """Leave out the nodes that declare a slow uplink, unless they are half of `nodes`."""
    ids = create_id_array(nodes)
    return list(itertools.compress(nodes, _mark_fast_nodes(state, ids, planned_bytes_per_second)[ids].tobytes()))


def _mark_fast_nodes(state: ChainState, ids: IntegerArray, planned_bytes_per_second: float) -> Flags:
    rates = state.profiles.uplink_bytes_per_second
    is_fast: Flags = (rates == 0) | (rates >= MIN_FAST_UPLINK_SHARE * planned_bytes_per_second)
    count = np.count_nonzero(is_fast[ids])
    return is_fast if 2 * count > len(ids) and count >= MIN_FAST_NODE_COUNT else np.ones_like(is_fast)


def _mark_punchable_nodes(state: ChainState) -> Flags:
    """In long epochs, a path between two NATs costs more keepalives than votes, so only public nodes count.

    The limit differs between nodes, so that a pace near it changes few edges.
    """
    excess_seconds = max(get_pace_seconds(state), state.assignments[0].task_seconds) - MIN_LONG_EPOCH_SECONDS
    is_short = excess_seconds < np.arange(len(state.accounts)) % LONG_EPOCH_RANGE_SECONDS
    is_punchable: Flags = state.profiles.is_public | CONNECTABLE[PUNCHABLE, state.profiles.reachability] & is_short
    return is_punchable


def _mark_nodes(state: ChainState, node_ids: Sequence[int]) -> Flags:
    flags = np.zeros(len(state.accounts), bool)
    flags[create_id_array(node_ids)] = True
    return flags


def _mark_absent_nodes(state: ChainState, min_miss_count: int) -> Flags:
    return _mark_nodes(state, [node for node, count in state.missed_heartbeats.items() if count >= min_miss_count])


def _pack_mask(flags: Flags) -> int:
    return int.from_bytes(np.packbits(flags, bitorder="little").tobytes(), "little")


def _hash_ids(ids: Ids) -> Ids:
    return ids * _ID_MULTIPLIER % (1 << _HASH_BITS)


def _split_nodes(nodes: Sequence[int], max_count: int) -> Iterator[Sequence[int]]:
    """Cut `nodes`, whose hashes ascend, into the largest aligned blocks of hashes with at most `max_count` of them."""
    if len(nodes) > max_count:
        shift = (_hash_ids(nodes[0]) ^ _hash_ids(nodes[-1])).bit_length() - 1
        middle = bisect.bisect_left(nodes, _hash_ids(nodes[-1]) >> shift << shift, key=_hash_ids)
        yield from _split_nodes(nodes[:middle], max_count)
        yield from _split_nodes(nodes[middle:], max_count)
    elif nodes:
        yield nodes


def _get_max_size(level: int) -> int:
    return int(MAX_CELL_SIZE * FAN_IN ** (level - 1))


class VoteTree:
    def __init__(self, state: ChainState, committee: Sequence[int], planned_bytes_per_second: float) -> None:
        """`committee` is the registry of `state` or of a recent block. Only registered nodes aggregate."""
        self.committee, self.is_flat = committee, len(committee) <= MAX_FLAT_SIZE
        self._committee_indices = np.argsort(_hash_ids(ids := create_id_array(committee)))
        self.voters: list[int] = (ids := ids[self._committee_indices]).tolist()  # In the order of the ranges.
        self.indices = dict(zip(self.voters, itertools.count()))
        is_punchable = _mark_punchable_nodes(state)
        self._punchable_mask = _pack_mask(is_punchable[ids])  # Both masks are over `voters`.
        self._expected_mask = _pack_mask(~_mark_absent_nodes(state, UNEXPECTED_MISS_COUNT)[ids])
        root_level = 1
        while not self.is_flat and _get_max_size(root_level) < len(committee):
            root_level += 1
        self.levels: list[list[VoteRange]] = [[] for _ in range(root_level + 1)]
        self.cells: dict[int, VoteRange] = {}  # By voter.
        self.root = self._add_range(root_level, self.voters, (1 << len(committee)) - 1, None)
        self.has_few_candidates = 2 * self._punchable_mask.bit_count() < len(committee)  # A third can be hostile.
        self.is_degraded = self.root.expected_count < DEGRADED_EXPECTED_SHARE * len(committee)
        if not self.is_flat:
            self._assign_roles(_AggregatorSelector(state, ids, is_punchable, planned_bytes_per_second))

    @functools.cached_property
    def roles(self) -> dict[int, list[tuple[VoteRange, int]]]:
        """By aggregator, each with the index of its set."""
        roles: dict[int, list[tuple[VoteRange, int]]] = {}
        for item in itertools.chain(*reversed(self.levels)):
            for set_index in range(SET_COUNT):
                role = item, set_index
                for node in item.list_set(set_index):
                    roles.setdefault(node, []).append(role)
        return roles

    def convert_root_mask(self, mask: int) -> int:
        """Return the same signers as a mask over the committee, as a certificate has it."""
        return build_mask(select_members(mask, self._committee_indices.tolist()))

    def is_dispensable(self, vote_range: VoteRange) -> bool:
        """Return whether a quorum probably needs no vote of `vote_range`."""
        return not self.is_degraded and len(vote_range.voters) < MAX_DISPENSABLE_SHARE * len(self.committee)

    def list_parents(self, node_id: int) -> list[tuple[VoteRange, int]]:
        """Return the ranges and sets to which the voter `node_id` contributes in a healthy epoch."""
        parents = [(item.parent, set_index) for item, set_index in self.roles.get(node_id, ()) if item.parent]
        return parents + [(self.cells[node_id], set_index) for set_index in range(SET_COUNT)]

    def list_children(self, node_id: int) -> list[int]:
        """Return the nodes from which `node_id` receives contributions in a healthy epoch."""
        return [node for item, set_index in self.roles.get(node_id, ()) for node in item.list_senders(set_index)]

    def count_topic_bytes(self, node_id: int | None, topic: Topic) -> tuple[int, int]:
        """Return what `node_id` sends and receives on its long-lived edges for `topic`, without acknowledgements."""
        if node_id not in self.cells:
            return 0, 0
        outbound_bytes, inbound_bytes = self.cells[node_id].copy_count * CONTRIBUTION_BYTES, 0
        for item, set_index in self.roles.get(node_id, ()):
            if set_index == get_set_index(topic):
                inbound_bytes += sum(_count_report_bytes(child, topic) for child in item.children)
                inbound_bytes += (item.level == 1) * len(item.voters) * CONTRIBUTION_BYTES
                if item.parent:
                    outbound_bytes += item.parent.copy_count * _count_report_bytes(item, topic) // item.copy_count
        return outbound_bytes, inbound_bytes

    def _add_range(self, level: int, voters: Sequence[int], class_mask: int, parent: VoteRange | None) -> VoteRange:
        """`voters` are consecutive among those of the tree that `class_mask` selects."""
        span = range(self.indices[voters[0]], self.indices[voters[-1]] + 1)
        mask = class_mask >> span.start & (1 << len(span)) - 1
        expected_count = (self._expected_mask >> span.start & mask).bit_count()
        vote_range = VoteRange(level, len(self.levels[level]), span, voters, mask, expected_count, parent)
        self.levels[level].append(vote_range)
        if level == 1:
            vote_range.needs_public = bool(~self._punchable_mask >> span.start & mask)
            self.cells.update(dict.fromkeys(voters, vote_range))
            return vote_range
        for child_mask in (~self._punchable_mask, self._punchable_mask) if level == 2 else (class_mask,):
            nodes = select_members(child_mask >> span.start & mask, voters) if level == 2 else voters
            blocks = _split_nodes(nodes, _get_max_size(level - 1))
            vote_range.children += [self._add_range(level - 1, block, child_mask, vote_range) for block in blocks]
        return vote_range

    def _assign_roles(self, selector: "_AggregatorSelector") -> None:
        for level in range(self.root.level, 0, -1):
            selector.start_level(level)
            for item in self.levels[level]:
                item.aggregators = selector.select_aggregators(item)


class _AggregatorSelector:
    """Gives each role to the eligible nodes with the lowest ranks.

    From its highest bits down, a rank holds whether the node is absent, its number of roles, whether it is slow or no
    candidate yet, whether it is public, whether it is among the fastest, its key and its id. Public nodes come late,
    since they supply the nodes that cannot punch holes, and newcomers.
    """

    def __init__(
        self, state: ChainState, ids: IntegerArray, is_punchable: Flags, planned_bytes_per_second: float
    ) -> None:
        profiles, is_eligible = state.profiles, is_punchable & _mark_nodes(state, state.registry)
        is_fast = _mark_fast_nodes(state, ids, planned_bytes_per_second)
        is_fastest = profiles.uplink_bytes_per_second >= MIN_FASTEST_UPLINK_SHARE * planned_bytes_per_second
        self._state, self._is_eligible = state, (is_eligible, is_eligible & profiles.is_public)  # By `needs_public`.
        self._is_top = profiles.uplink_bytes_per_second >= MIN_TOP_UPLINK_SHARE * planned_bytes_per_second
        self._eligible_ids: dict[tuple[VoteRange, bool], IntegerArray] = {}
        self._ranks: IntegerArray = (
            _ABSENT_RANK * _mark_absent_nodes(state, SUSPECT_MISS_COUNT)
            + _SLOW_RANK * ~(is_fast & _mark_nodes(state, state.candidates.nodes))
            + _PUBLIC_RANK * profiles.is_public
            + _FASTEST_RANK * is_fastest
        )

    def start_level(self, level: int) -> None:
        """Each level has its own keys, so that a vacancy does not promote one node of every lower level."""
        keys = draw_tree_keys(self._state, "votes", level) >> 64 - _KEY_BITS
        self._ranks = self._ranks & -_FASTEST_RANK | keys.astype(np.int64) << _ID_BITS | np.arange(len(keys))

    def select_aggregators(self, item: VoteRange) -> list[int]:
        nodes = self._select_nodes(item, self._ranks)
        if item.parent is None:
            fast_ranks = self._ranks ^ _FASTEST_RANK
            top_ranks = fast_ranks + _TOP_RANK * (item.is_in_deep_tree & ~self._is_top)
            nodes = _merge_root_sets([self._select_nodes(item, top_ranks), self._select_nodes(item, fast_ranks), nodes])
        for node in nodes:
            self._ranks[node] += _ROLE_RANK
        return nodes

    def _select_nodes(self, item: VoteRange, ranks: IntegerArray) -> list[int]:
        """A range that has too few present nodes without a role takes those of its parent."""
        count, source = SET_COUNT * item.copy_count, item
        while True:
            if (key := (source, item.needs_public)) not in self._eligible_ids:
                ids = create_id_array(source.voters)
                self._eligible_ids[key] = ids[self._is_eligible[item.needs_public][ids]]
            (source_ranks := ranks[self._eligible_ids[key]]).sort()
            lowest_ranks = source_ranks[:count].tolist()
            if not source.parent or (len(lowest_ranks) == count and lowest_ranks[-1] < _ROLE_RANK):
                return [rank % (1 << _ID_BITS) for rank in lowest_ranks]
            source = source.parent


def _merge_root_sets(sources: Sequence[Sequence[int]]) -> list[int]:
    """Attackers can declare any rate, so each member of a set comes from another of `sources`, the fastest first."""
    nodes: list[int] = []
    for index in range(len(sources[0])):
        nodes.append(next(node for node in sources[index % COPY_COUNT] if node not in nodes))
    return nodes


def _count_report_bytes(vote_range: VoteRange, topic: Topic) -> int:
    """Return what one parent receives from a set: the milestones, and the later signatures about twice."""
    return (vote_range.count_milestones(topic.index) + 2) * (CONTRIBUTION_BYTES + len(vote_range.span) // 8)


@dataclass(frozen=True)
class _CacheKey:
    block_hash: bytes
    committee: Sequence[int] = field(hash=False)
    planned_bytes_per_second: float
    state: ChainState = field(compare=False)


def create_vote_tree(state: ChainState, committee: tuple[int, ...], planned_bytes_per_second: float) -> VoteTree:
    return _create_cached_tree(_CacheKey(state.block_hash, committee, planned_bytes_per_second, state))


def get_aggregators(state: ChainState, planned_bytes_per_second: float) -> Set[int]:
    """Return the nodes with a role in the vote tree of the epoch after `state`. Other heavy roles avoid them."""
    return create_vote_tree(state, state.registry, planned_bytes_per_second).roles.keys()


@functools.lru_cache(maxsize=4)
def _create_cached_tree(key: _CacheKey) -> VoteTree:
    return VoteTree(key.state, key.committee, key.planned_bytes_per_second)
