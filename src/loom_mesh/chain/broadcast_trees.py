"""The two trees of the broadcast. Every node derives them from the chain.

Proposals and certificates delay each epoch, so the fastest uplinks relay them. Operations have more bytes and more
time, so they take a narrower tree of other nodes. Declared rates can be false, so that tree ignores all but slow ones.
A minority of public nodes relays last, because it supplies all nodes that cannot punch holes. A majority relays first,
because its edges need fewer keepalives. Operations avoid the groups that merge in two rounds, because a merge needs
most members, and inputs and operations together fill a window. See journal/broadcast-trees.md and merge-latency.md.
"""

import functools
import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from enum import IntEnum

import numpy as np
from numpy.typing import ArrayLike

from loom_mesh.chain.absence import SUSPECT_MISS_COUNT
from loom_mesh.chain.epoch_records import Era
from loom_mesh.chain.eras import NOTICE_EPOCHS
from loom_mesh.chain.node_ids import create_id_array
from loom_mesh.chain.reachability import PUBLIC, PUNCHABLE
from loom_mesh.chain.relay_tree import CONNECTABLE, Floats, Integers, RelayTree, TreeShape
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.tree_keys import draw_tree_keys
from loom_mesh.chain.vote_tree import get_aggregators

# The earlier a child receives, the more nodes it can supply by the end.
CONSENSUS_SHAPE = TreeShape((0.36, 0.24, 0.16, 0.11, 0.08, 0.05), (math.sqrt(5) - 1) / 2, 0.22)
OPERATION_SHAPE = TreeShape((1 / 3, 1 / 3, 1 / 3), math.sqrt(2) - 1, 1)
MAX_CORE_SIZE = 8
MIN_HEAVY_CHILD_COUNT = 3
NODES_PER_UPPER_RELAY = 32
MAX_UPPER_UPLINK_QUANTILE = 0.85  # Faster nodes are left to the certificates.
# Shares of the planned uplink rate.
MIN_UPLINK_SHARE, MIN_RELAY_UPLINK_SHARE, MIN_UPPER_UPLINK_SHARE, MAX_UPLINK_SHARE = 0.1, 0.5, 0.8, 4
SPEED_STEPS = np.cumprod([MIN_RELAY_UPLINK_SHARE, *[1.09] * 23])  # Within one step, the keys decide.
MERGE_PENALTIES = np.array([0, 1, 6])  # By round. A second round has the largest inputs, and the fewest members.
SWITCH_EPOCHS = 2 * NOTICE_EPOCHS  # The notice of a large registry's era.


class Stream(IntEnum):
    CONSENSUS = 0
    OPERATIONS = 1


class BroadcastTrees:
    def __init__(
        self,
        registry: Sequence[int],
        classes: Integers,
        uplink_shares: Floats,
        keys: ArrayLike,
        aggregators: Iterable[int] = (),
        absent_nodes: Iterable[int] = (),
        merge_rounds: Integers | int = 0,
    ) -> None:
        """`classes`, `keys`, `merge_rounds` and the declared shares of the planned uplink rate are by node id."""
        shares = np.clip(np.where(uplink_shares, uplink_shares, 1), MIN_UPLINK_SHARE, MAX_UPLINK_SHARE)
        speeds, is_public = np.searchsorted(SPEED_STEPS, shares), classes & 3 == PUBLIC
        nodes = create_id_array(registry)
        is_mostly_public = 2 * is_public[nodes].sum() >= len(nodes)
        # In ascending weight: of the rarer class, aggregating, slow, absent.
        penalties = 2 * (is_public != is_mostly_public) + 8 * (shares < MIN_RELAY_UPLINK_SHARE)
        penalties[list(aggregators)] += 4
        penalties[list(absent_nodes)] += 16
        nodes = nodes[np.argsort(np.asarray(keys, np.uint64)[nodes], kind="stable")]
        public_nodes = nodes[is_public[nodes]] if is_public[nodes].any() else nodes
        self.public_nodes: list[int] = public_nodes[np.argsort(penalties[public_nodes] // 8, kind="stable")].tolist()
        # Every node can reach the core. It outnumbers a tenth of the registry, or is very unlikely to lie within one.
        self.core = self.public_nodes[: min(MAX_CORE_SIZE, 2 + len(nodes) // 10)]
        can_relay = CONNECTABLE[PUNCHABLE, classes[nodes]]
        relays, leaves = (nodes[can_relay], np.sort(nodes[~can_relay])) if can_relay.any() else (nodes, nodes[:0])
        # Every operation passes the upper levels of its tree twice, so they are drawn first.
        max_share = np.quantile(shares[relays], MAX_UPPER_UPLINK_QUANTILE, method="higher")
        is_suitable = ((penalties == 0) & (shares >= MIN_UPPER_UPLINK_SHARE) & (shares <= max_share))[relays]
        is_upper = np.zeros(len(classes), bool)
        is_upper[relays[is_suitable][: len(nodes) // NODES_PER_UPPER_RELAY]] = True
        order = relays[np.lexsort((-speeds[relays], (penalties + 5 * is_upper)[relays]))]
        # Each penalty from that of an aggregator on also lowers a relay's slots for leaves.
        consensus = RelayTree(CONSENSUS_SHAPE, order, leaves, classes, 1 / shares, (1 + penalties // 4) / shares)
        penalties += 5 * (consensus.child_counts >= MIN_HEAVY_CHILD_COUNT) + MERGE_PENALTIES[merge_rounds]
        costs = (1 + penalties // 4) / np.minimum(shares, 1)
        penalties += 3 * (shares < MIN_UPPER_UPLINK_SHARE)
        order = relays[np.lexsort((penalties[relays], ~is_upper[relays]))]
        self.trees = consensus, RelayTree(OPERATION_SHAPE, order, leaves, classes, 1 / shares, costs)  # By `Stream`.

    @functools.cached_property
    def relays(self) -> set[int]:
        """The nodes with several children in a tree. Other heavy roles avoid them."""
        counts = np.maximum(*(tree.child_counts for tree in self.trees))
        return set(np.flatnonzero(counts >= MIN_HEAVY_CHILD_COUNT).tolist())

    def has_node(self, node_id: int | None) -> bool:
        return self.trees[Stream.CONSENSUS].has_node(node_id)

    def count_children(self, node_id: int | None, stream: Stream) -> int:
        return int(self.trees[stream].child_counts[node_id]) if self.has_node(node_id) else 0


def _list_era_rounds(era: Era, mergers: Sequence[int], account_count: int) -> Integers:
    topology, rounds = era.exchange.topology, np.zeros(account_count, np.int64)
    for role, group in enumerate(mergers if topology.round_count == 2 else (), topology.group_count):
        rounds[create_id_array(era.groups[group])] = topology.get_stage(role)
    return rounds


def list_merge_rounds(state: ChainState) -> Integers:
    """Return by node id the last of two rounds in which the node's group merges, or 0.

    The nodes switch to an announced era in different epochs, since each switch opens a few paths.
    """
    latest, next_era, count = state.assignments[-1], state.next_era, len(state.accounts)
    rounds = _list_era_rounds(latest.era, latest.mergers, count)
    if next_era is None:
        return rounds
    next_rounds = _list_era_rounds(next_era, next_era.exchange.topology.list_initial_mergers(), count)
    return np.where(next_era.start_epoch - latest.epoch <= np.arange(count) % SWITCH_EPOCHS, next_rounds, rounds)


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
    absent_nodes = [node for node, count in state.missed_heartbeats.items() if count >= SUSPECT_MISS_COUNT]
    classes, shares = state.profiles.reachability, state.profiles.uplink_bytes_per_second / rate
    keys, aggregators = draw_tree_keys(state, "broadcast"), get_aggregators(state, rate)
    return BroadcastTrees(state.registry, classes, shares, keys, aggregators, absent_nodes, list_merge_rounds(state))
