"""Orders the registry for the broadcast tree. The order changes little within an era, so its edges stay open.

A few public nodes come first, the core, since every origin must reach them. Fast nodes that can punch holes follow,
because public nodes also aggregate votes and supply all nodes that cannot.
"""

import functools
from collections.abc import Mapping
from dataclasses import dataclass, field

from loom_mesh.chain.beacon import shuffle_nodes
from loom_mesh.chain.reachability import can_connect, is_public
from loom_mesh.chain.records import Profile
from loom_mesh.overlay.local_state import LocalState

MAX_CORE_SIZE = 8
MIN_FAN_OUT = 4
# Shares of the planned uplink rate.
FAST_UPLINK_SHARE = 0.9
MIN_RELAY_UPLINK_SHARE = 0.6


def _is_slower(profile: Profile, bytes_per_second: float) -> bool:
    return 0 < profile.uplink_bytes_per_second < bytes_per_second


class Ranking:
    def __init__(self, profiles: Mapping[int, Profile], planned_bytes_per_second: float, seed: bytes) -> None:
        def classify_node(node_id: int) -> tuple[bool, ...]:
            profile, reachability = profiles[node_id], profiles[node_id].reachability
            return (
                not can_connect(reachability, reachability),
                _is_slower(profile, MIN_RELAY_UPLINK_SHARE * planned_bytes_per_second),
                is_public(reachability),
                # Hostile nodes could fill the core by declaring fast uplinks.
                not is_public(reachability) and _is_slower(profile, FAST_UPLINK_SHARE * planned_bytes_per_second),
            )

        order = sorted(shuffle_nodes(list(profiles), "broadcast", seed), key=classify_node)
        self._profiles, count = profiles, len(order)
        self.public_nodes = [node_id for node_id in order if is_public(profiles[node_id].reachability)] or order
        # The core outnumbers a tenth of the registry, or is very unlikely to lie within one.
        core_size = min(MAX_CORE_SIZE // (1 if 2 * len(self.public_nodes) < count else 2), 2 + count // 10)
        self.core = self.public_nodes[:core_size]
        order = list(dict.fromkeys(self.core + order))
        self._relays = [node_id for node_id in order if not classify_node(node_id)[0]] or order
        self.ranks = {node_id: rank for rank, node_id in enumerate(order)}
        self._public_ranks = {node_id: rank for rank, node_id in enumerate(self.public_nodes)}
        self._relay_fan_out = max(1, min(MIN_FAN_OUT, len(self._relays) / len(self.core) - 1))
        # Where few nodes are public, the core also aggregates most votes.
        self._core_fan_out = min(self._relay_fan_out, MIN_FAN_OUT / (2 if 2 * len(self.public_nodes) < count else 1))
        self._leaf_fan_out = (count - len(self._relays)) / len(self.public_nodes)

    def count_children(self, node_id: int | None) -> float:
        """Return how many nodes start with `node_id` as their parent."""
        rank = self.ranks.get(node_id, len(self.ranks)) if node_id is not None else len(self.ranks)
        first, end = (min(len(self._relays), self._compute_first_child_rank(item)) for item in (rank, rank + 1))
        return end - first + self._leaf_fan_out * (node_id in self._public_ranks)

    def _compute_first_child_rank(self, rank: int) -> float:
        core_size = len(self.core)
        return core_size + min(rank, core_size) * self._core_fan_out + max(0, rank - core_size) * self._relay_fan_out

    def list_nearest_sources(self, node_id: int, count: int) -> list[int]:
        """Return up to `count` nodes from which the registered `node_id` should receive, the nearest first."""
        nodes, center = self._locate_sources(node_id)
        indices = range(max(0, round(center) - 2 * count), min(len(nodes), round(center) + 2 * count))
        own = self._profiles[node_id].reachability
        nearest = [nodes[index] for index in sorted(indices, key=lambda index: abs(index - center))]
        connectable = [node for node in nearest if can_connect(own, self._profiles[node].reachability)]
        return [node for node in connectable or self.core if node != node_id][:count]

    def measure_distance(self, subscriber: int, source: int) -> float:
        """Return how many ranks `source` lies from the first choice of `subscriber`."""
        if subscriber not in self.ranks:
            return len(self.ranks)
        nodes, center = self._locate_sources(subscriber)
        return abs((self.ranks if nodes is self._relays else self._public_ranks).get(source, 0) - center)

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
    return Ranking(profiles, key.local.plan.uplink_bytes_per_second, state.assignments[0].era.seed)
