"""The two trees of the broadcast. Every node derives them from the chain.

Proposals and certificates delay each epoch, so the fastest uplinks relay them. Operations have more bytes and more
time, so they take a narrower tree of other nodes. Declared rates can be false, so that tree ignores all but slow ones.
Public nodes relay last, because they supply all nodes that cannot punch holes. See journal/broadcast-trees.md.
"""

import functools
import math
from collections.abc import Container, Mapping, Sequence
from dataclasses import dataclass, field
from enum import IntEnum

from loom_mesh.chain.absence import SUSPECT_MISS_COUNT
from loom_mesh.chain.reachability import PUNCHABLE, can_connect, is_public
from loom_mesh.chain.records import Profile
from loom_mesh.chain.relay_tree import RelayTree, TreeShape
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.tree_keys import draw_tree_keys
from loom_mesh.chain.vote_tree import get_aggregators

# The earlier a child receives, the more nodes it can supply by the end.
CONSENSUS_SHAPE = TreeShape((0.36, 0.24, 0.16, 0.11, 0.08, 0.05), (math.sqrt(5) - 1) / 2)
OPERATION_SHAPE = TreeShape((1 / 3, 1 / 3, 1 / 3), math.sqrt(2) - 1)
MAX_CORE_SIZE = 8
MIN_HEAVY_CHILD_COUNT = 3
# Shares of the planned uplink rate.
MIN_UPLINK_SHARE, MIN_RELAY_UPLINK_SHARE, MAX_UPLINK_SHARE = 0.1, 0.5, 4
RATE_STEPS_PER_DOUBLING = 8


class Stream(IntEnum):
    CONSENSUS = 0
    OPERATIONS = 1


class BroadcastTrees:
    def __init__(
        self,
        profiles: Mapping[int, Profile],
        planned_bytes_per_second: float,
        keys: Sequence[int],
        aggregators: Container[int] = (),
        absent_nodes: Container[int] = (),
    ) -> None:
        """`keys` is indexed by node id. `aggregators` have a role in the vote tree."""
        classes = {node: profile.reachability for node, profile in profiles.items()}
        shares = {
            node: _compute_uplink_share(profile.uplink_bytes_per_second, planned_bytes_per_second)
            for node, profile in profiles.items()
        }
        copy_times = {node: 1 / share for node, share in shares.items()}
        nodes = sorted(profiles, key=keys.__getitem__)
        nodes.sort(key=lambda node: (node in absent_nodes, shares[node] < MIN_RELAY_UPLINK_SHARE))
        self.public_nodes = [node for node in nodes if is_public(classes[node])] or nodes
        # Every node can reach the core. It outnumbers a tenth of the registry, or is very unlikely to lie within one.
        self.core = self.public_nodes[: min(MAX_CORE_SIZE, 2 + len(nodes) // 10)]
        relays = [node for node in nodes if can_connect(PUNCHABLE, classes[node])] or nodes
        penalties = {
            node: 8 * (node in absent_nodes)
            + 4 * (shares[node] < MIN_RELAY_UPLINK_SHARE)
            + 2 * (node in aggregators)
            + is_public(classes[node])
            for node in relays
        }
        order = sorted(relays, key=lambda node: (penalties[node], copy_times[node]))
        consensus = RelayTree(CONSENSUS_SHAPE, order, classes, copy_times)
        heavy_nodes = _select_heavy_nodes(consensus)
        order = sorted(relays, key=lambda node: penalties[node] + 2.5 * (node in heavy_nodes))
        self.trees = consensus, RelayTree(OPERATION_SHAPE, order, classes, copy_times)  # By `Stream`.
        self.relays = heavy_nodes | _select_heavy_nodes(self.trees[Stream.OPERATIONS])
        self.members = profiles.keys()

    def count_children(self, node_id: int | None, stream: Stream) -> int:
        return len(self.trees[stream].children.get(node_id, ())) if node_id is not None else 0


def _select_heavy_nodes(tree: RelayTree) -> set[int]:
    return {node for node, children in tree.children.items() if len(children) >= MIN_HEAVY_CHILD_COUNT}


@functools.lru_cache(maxsize=2**13)
def _compute_uplink_share(bytes_per_second: int, planned_bytes_per_second: float) -> float:
    share = min(MAX_UPLINK_SHARE, max(MIN_UPLINK_SHARE, bytes_per_second / planned_bytes_per_second or 1))
    return math.exp2(round(RATE_STEPS_PER_DOUBLING * math.log2(share)) / RATE_STEPS_PER_DOUBLING)


@dataclass(frozen=True)
class _CacheKey:
    block_hash: bytes
    planned_bytes_per_second: float
    state: ChainState = field(compare=False)


def create_broadcast_trees(state: ChainState, planned_bytes_per_second: float) -> BroadcastTrees:
    return _create_cached_trees(_CacheKey(state.block_hash, planned_bytes_per_second, state))


@functools.lru_cache(maxsize=4)
def _create_cached_trees(key: _CacheKey) -> BroadcastTrees:
    state, rate = key.state, key.planned_bytes_per_second
    profiles = {node: state.accounts[node].profile for node in state.registry}
    absent_nodes = {node for node, count in state.missed_heartbeats.items() if count >= SUSPECT_MISS_COUNT}
    keys = draw_tree_keys(state, "broadcast")
    return BroadcastTrees(profiles, rate, keys, get_aggregators(state, rate), absent_nodes)
