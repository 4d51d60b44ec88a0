"""Which nodes hold an old epoch: those that have been registered since, and the replicas of its segment."""

from collections.abc import Iterator
from typing import NamedTuple

from loom_mesh.chain.beacon import shuffle_nodes
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.thresholds import count_hostile_nodes
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.storage.layout import MAX_REPLICA_COUNT, MIN_REPLICA_COUNT, StorageLayout


class HeldEpoch(NamedTuple):
    epoch: int
    needs_delta: bool
    is_requested: bool = False  # By a client, which also needs its proof, and probably the next epochs.


def rank_replicas(state: ChainState, segment_start: int) -> tuple[int, ...]:
    """A join or a departure replaces at most one of these nodes. The first ones hold the deltas too."""
    salts = [state.accounts[node_id].salt for node_id in state.registry]
    return shuffle_nodes(state.registry, "replicas", segment_start, salts=salts)[:MAX_REPLICA_COUNT]


def sort_holders(state: ChainState, layout: StorageLayout, epoch: int, transport_keys: list[bytes]) -> list[bytes]:
    """Put first the peers that are most likely to hold `epoch`."""
    candidates = state.registry if epoch > layout.find_retention_start(state.epoch) else ()
    voters = [node_id for node_id in candidates if state.accounts[node_id].presence_epoch < epoch]
    ranks = [*enumerate(rank_replicas(state, layout.find_segment_start(epoch))), *((0, voter) for voter in voters)]
    ranks_by_key = {state.accounts[node_id].identity.transport_key: rank for rank, node_id in ranks}
    return sorted(transport_keys, key=lambda key: ranks_by_key.get(key, MAX_REPLICA_COUNT))


def iterate_held_epochs(local: LocalState, layout: StorageLayout, first_epoch: int) -> Iterator[HeldEpoch]:
    """Yield what this node must hold, given that its ledger starts after `first_epoch`.

    Entries precede deltas, which can be recomputed.
    """
    state, node_id = local.state, local.node_id
    yield from _iterate_assigned_epochs(local, layout, MAX_REPLICA_COUNT, needs_delta=False)
    for replica_count in sorted({MIN_REPLICA_COUNT, layout.count_delta_replicas(len(state.registry), state.epoch)}):
        yield from _iterate_assigned_epochs(local, layout, replica_count, needs_delta=True)
    presence_epoch = state.accounts[node_id].presence_epoch if node_id in state.registry else state.epoch
    for epoch in range(max(0, min(presence_epoch, first_epoch)), state.epoch):
        yield HeldEpoch(epoch + 1, epoch >= max(presence_epoch, layout.find_retention_start(state.epoch)))


def _iterate_assigned_epochs(
    local: LocalState, layout: StorageLayout, replica_count: int, needs_delta: bool
) -> Iterator[HeldEpoch]:
    """An epoch needs replicas once fewer than `replica_count` of its honest voters remain.

    The segments in which this node ranks highest come first, so that a shortage of traffic thins all of them equally.
    """
    state, length = local.state, layout.segment_epochs
    presence_epochs = sorted(state.accounts[node_id].presence_epoch for node_id in state.registry)
    voter_count = count_hostile_nodes(len(state.registry), local.config) + replica_count
    last_epoch = min(presence_epochs[voter_count - 1 :], default=state.epoch)
    last_epoch, ranks = max(last_epoch, layout.find_retention_start(state.epoch)), []
    for start in range(0, last_epoch, length):
        if local.node_id in (replicas := rank_replicas(state, start)[:replica_count]):
            ranks.append((replicas.index(local.node_id), start))
    for _, start in sorted(ranks):
        yield from (HeldEpoch(epoch + 1, needs_delta) for epoch in range(start, min(start + length, last_epoch)))
