"""The peers that a node uses where the schedule gives it no usable parent: substitutes and backups."""

import functools
import itertools
import math
import random
from collections.abc import Callable, Sequence, Set

from loom_mesh.chain.reachability import can_connect, is_public
from loom_mesh.chain.schedule import MIN_RELAY_WEIGHT, TrafficSchedule
from loom_mesh.chain.tree_builder import FORWARDING_DELAY, Tree
from loom_mesh.chain.vote_tree import VoteTree, create_vote_tree
from loom_mesh.exchange.streams import Route, is_output_stream
from loom_mesh.network.interface import Transport
from loom_mesh.overlay.local_state import LocalState

BACKUP_COUNT = 4
BACKUP_SAMPLE_SIZE = 48
MAX_SPARED_SHARE = 1 / 12  # Of the registry.


@functools.lru_cache(maxsize=2**14)
def _sample_indices(node_id: int, count: int) -> list[int]:
    return random.Random(node_id).sample(range(count), min(count, BACKUP_SAMPLE_SIZE))


@functools.lru_cache(maxsize=4)
def _select_spared_nodes(tree: VoteTree) -> Set[int]:
    """Failed views fill the windows of the upper vote aggregators, so they upload no parts if others can."""
    nodes = {node for level in tree.levels[2:] for item in level for node in item.aggregators}
    return nodes if len(nodes) <= MAX_SPARED_SHARE * len(tree.committee) else set()


@functools.lru_cache(maxsize=4)
def select_indispensable_nodes(tree: VoteTree) -> Set[int]:
    """Return the aggregators of the ranges above the cells that a quorum needs. They refuse no vote."""
    return {
        node
        for level in tree.levels[2:]
        for item in level
        if not tree.is_dispensable(item)
        for node in item.aggregators
    }


class PeerSelector:
    def __init__(self, transport: Transport, local: LocalState, has_failed: Callable[[int], bool]) -> None:
        self._transport, self._local, self._has_failed = transport, local, has_failed

    @property
    def node_id(self) -> int:
        return -1 if self._local.node_id is None else self._local.node_id

    @property
    def spared_nodes(self) -> Set[int]:
        return _select_spared_nodes(self._get_vote_tree())

    @property
    def non_merging_nodes(self) -> Set[int]:
        """Reserves merge in their place. No child depends on them, since they are spared."""
        tree = self._get_vote_tree()
        return select_indispensable_nodes(tree) & _select_spared_nodes(tree)

    @property
    def is_mesh_degraded(self) -> bool:
        return self._get_vote_tree().is_degraded

    def _get_vote_tree(self) -> VoteTree:
        state = self._local.state
        return create_vote_tree(state, state.registry, self._local.plan.uplink_bytes_per_second)

    def needs_substitute(self, route: Route, parent: int) -> bool:
        is_spared = is_output_stream(route.key.stream) and parent in self.spared_nodes
        return is_spared or parent not in self._local.state.registry

    def select_substitute(
        self, tree: Tree, parent: int, is_merge_input: bool, excluded: Set[int] = frozenset()
    ) -> int | None:
        """Return a node that is scheduled before this one, so that substitutes form no cycle.

        A relay's is as early as `parent`. A leaf also takes later ones, which have more bytes to spare.
        """
        max_time = tree.arrival_times[parent]
        if not (tree.child_counts[self.node_id] or is_merge_input):
            max_time = max(max_time, tree.arrival_times[self.node_id] - FORWARDING_DELAY)
        nodes = [node for node, time in tree.arrival_times.items() if time <= max_time]
        sample = filter(self.can_reach, map(nodes.__getitem__, _sample_indices(self.node_id, len(nodes))))
        registry, spared_nodes = self._local.state.registry, self.spared_nodes
        usable = (node for node in sample if node in registry and node not in spared_nodes and node not in excluded)
        return next(itertools.filterfalse(self.is_slow, usable), None)

    def select_peers(self, nodes: Sequence[int], count: int) -> list[int]:
        """Return `count` of the `nodes` that this node can reach. Equal `nodes` give equal peers while those work."""
        state, spared_nodes = self._local.state, self.spared_nodes
        ranks: dict[int, tuple[bool, ...]] = {}
        best_count = 0
        for node in filter(self.can_reach, map(nodes.__getitem__, _sample_indices(self.node_id, len(nodes)))):
            if best_count >= count:
                break
            has_failed = node in state.missed_heartbeats or node in state.removal_epochs or self._has_failed(node)
            # Public nodes have the least traffic to spare.
            is_busy = node in spared_nodes or self.is_slow(node)
            ranks[node] = has_failed, is_busy, is_public(state.accounts[node].profile.reachability)
            best_count += not any(ranks[node])
        return sorted(ranks, key=ranks.__getitem__)[:count]

    def list_group_backups(self, schedule: TrafficSchedule) -> list[int]:
        """Return the members of this node's group that repair the inputs of its merges."""
        return self.select_peers(schedule.list_fellow_mergers(self.node_id), BACKUP_COUNT)

    def is_slow(self, node_id: int) -> bool:
        rate = self._local.state.accounts[node_id].profile.uplink_bytes_per_second
        return 0 < rate < MIN_RELAY_WEIGHT * self._local.plan.uplink_bytes_per_second

    def list_backups(self, route: Route) -> list[int]:
        """A newcomer also uses the newcomers with lower ids, since they may outnumber the era's nodes."""
        nodes, times = route.tree.receivers, route.tree.arrival_times
        if self.node_id not in times:
            nodes = [
                *nodes,
                *(node for node in self._local.state.registry if node < self.node_id and node not in times),
            ]
        return self.select_peers(nodes, BACKUP_COUNT)

    def can_reach(self, node_id: int) -> bool:
        first, second = (self._local.state.accounts[node].profile.reachability for node in (self.node_id, node_id))
        return node_id != self.node_id and (
            can_connect(first, second) or self._transport.has_relay(self._local.get_peer(node_id).transport_key)
        )

    def is_connected(self, node_id: int) -> bool:
        """A public node with a known address counts only after a handshake."""
        transport_key = self._local.get_peer(node_id).transport_key
        return (
            self._transport.is_connected(transport_key) and self._transport.get_silent_seconds(transport_key) < math.inf
        )
