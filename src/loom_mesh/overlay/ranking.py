"""Orders the registry for the broadcast tree. Each account keeps its key for many epochs, so the edges stay open.

A few public nodes come first, the core: every origin can reach them, and they upload little else. Fast nodes that can
punch holes follow, because public nodes supply all nodes that cannot.
"""

import functools
import math
import random
from collections.abc import Container, Mapping, Sequence
from dataclasses import dataclass, field

from loom_mesh.chain.reachability import can_connect, is_public
from loom_mesh.chain.records import Profile
from loom_mesh.chain.tree_keys import draw_tree_keys
from loom_mesh.chain.vote_tree import create_vote_tree
from loom_mesh.overlay.local_state import LocalState

MAX_CORE_SIZE = 8
MIN_FAN_OUT = 4
MIN_DRIFT_RANKS = 4
# Shares of the planned uplink rate.
FAST_UPLINK_SHARE = 0.9
MIN_RELAY_UPLINK_SHARE = 0.6


def _is_slower(profile: Profile, bytes_per_second: float) -> bool:
    return 0 < profile.uplink_bytes_per_second < bytes_per_second


class Ranking:
    def __init__(
        self,
        profiles: Mapping[int, Profile],
        planned_bytes_per_second: float,
        keys: Sequence[int],
        aggregators: Container[int] = (),
    ) -> None:
        """`keys` is indexed by node id. `aggregators` have a role in the vote tree, so they relay last."""

        def classify_node(node_id: int) -> tuple[bool, ...]:
            profile, reachability = profiles[node_id], profiles[node_id].reachability
            return (
                not can_connect(reachability, reachability),
                _is_slower(profile, MIN_RELAY_UPLINK_SHARE * planned_bytes_per_second),
                is_public(reachability),
                not is_public(reachability) and node_id in aggregators,
                # Hostile nodes could fill the core by declaring fast uplinks.
                not is_public(reachability) and _is_slower(profile, FAST_UPLINK_SHARE * planned_bytes_per_second),
            )

        order = sorted(profiles, key=lambda node_id: (classify_node(node_id), keys[node_id]))
        self._profiles, count = profiles, len(order)
        self.public_nodes = [node_id for node_id in order if is_public(profiles[node_id].reachability)] or order
        # The core outnumbers a tenth of the registry, or is very unlikely to lie within one.
        is_mostly_public = 2 * len(self.public_nodes) >= count
        self.core = self.public_nodes[: min(MAX_CORE_SIZE // (2 if is_mostly_public else 1), 2 + count // 10)]
        order = list(dict.fromkeys(self.core + order))
        self._relays = [node_id for node_id in order if not classify_node(node_id)[0]] or order
        self.ranks = {node_id: rank for rank, node_id in enumerate(order)}
        self._public_ranks = {node_id: rank for rank, node_id in enumerate(self.public_nodes)}
        self._relay_fan_out = max(1, min(MIN_FAN_OUT, len(self._relays) / len(self.core) - 1))
        self._core_fan_out = min(self._relay_fan_out, MIN_FAN_OUT / (1 if is_mostly_public else 2))
        self._leaf_fan_out = (count - len(self._relays)) / len(self.public_nodes)

    def count_children(self, node_id: int | None) -> float:
        """Return how many nodes start with `node_id` as their parent."""
        rank = self.ranks.get(node_id, len(self.ranks)) if node_id is not None else len(self.ranks)
        first, end = (min(len(self._relays), self._compute_first_child_rank(item)) for item in (rank, rank + 1))
        return end - first + self._leaf_fan_out * (node_id in self._public_ranks)

    def _compute_first_child_rank(self, rank: int) -> float:
        core_size = len(self.core)
        return core_size + min(rank, core_size) * self._core_fan_out + max(0, rank - core_size) * self._relay_fan_out

    def can_connect(self, first: int, second: int) -> bool:
        profiles = self._profiles.get(first), self._profiles.get(second)
        return (
            first != second
            and profiles[0] is not None
            and profiles[1] is not None
            and can_connect(profiles[0].reachability, profiles[1].reachability)
        )

    def list_nearest_sources(self, node_id: int, count: int) -> list[int]:
        """Return up to `count` nodes from which the registered `node_id` should receive, the nearest first."""
        nodes, center = self._locate_sources(node_id)
        indices = range(max(0, round(center) - 2 * count), min(len(nodes), round(center) + 2 * count))
        nearest = [nodes[index] for index in sorted(indices, key=lambda index: abs(index - center))]
        connectable = [node for node in nearest if self.can_connect(node_id, node)]
        return [node for node in connectable or self.public_nodes if node != node_id][:count]

    def draw_source(self, node_id: int, generator: random.Random) -> int | None:
        """Return a node of about the level of the nearest sources. No attacker can take its place in advance."""
        nodes, center = self._locate_sources(node_id)
        if nodes is self._relays:
            nodes = nodes[max(0, int(center / 2)) : min(self.ranks[node_id], int(2 * center) + len(self.core))]
        source = generator.choice(nodes) if nodes and node_id not in self.core else None
        return source if source is not None and self.can_connect(node_id, source) else None

    def is_within_drift(self, subscriber: int, source: int) -> bool:
        """Return whether an edge may stay although joins and departures have shifted the ranks."""
        nodes, center = self._locate_sources(subscriber)
        max_distance = MIN_DRIFT_RANKS + min(math.sqrt(len(nodes)), center / 4 if nodes is self._relays else math.inf)
        return self.can_connect(subscriber, source) and self.measure_distance(subscriber, source) <= max_distance

    def measure_distance(self, subscriber: int, source: int) -> float:
        """Return how many ranks `source` lies from the first choice of `subscriber`."""
        if subscriber not in self.ranks:
            return len(self.ranks)
        nodes, center = self._locate_sources(subscriber)
        return abs((self.ranks if nodes is self._relays else self._public_ranks).get(source, len(self.ranks)) - center)

    def _locate_sources(self, node_id: int) -> tuple[list[int], float]:
        rank = self.ranks[node_id]
        if rank < len(self.core):
            return self._relays, rank
        if rank < len(self._relays):
            offset = rank + 0.5 - self._compute_first_child_rank(len(self.core))
            fan_out = self._core_fan_out if offset < 0 else self._relay_fan_out
            return self._relays, len(self.core) + offset / fan_out - 0.5
        return self.public_nodes, (rank - len(self._relays) + 0.5) / self._leaf_fan_out - 0.5


@dataclass(frozen=True)
class _CacheKey:
    block_hash: bytes
    local: LocalState = field(compare=False)


def rank_nodes(local: LocalState) -> Ranking:
    return _create_ranking(_CacheKey(local.state.block_hash, local))


@functools.lru_cache(maxsize=4)
def _create_ranking(key: _CacheKey) -> Ranking:
    state = key.local.state
    profiles = {node_id: state.accounts[node_id].profile for node_id in state.registry}
    rate = key.local.plan.uplink_bytes_per_second
    return Ranking(
        profiles, rate, draw_tree_keys(state, "broadcast"), create_vote_tree(state, state.registry, rate).roles
    )
