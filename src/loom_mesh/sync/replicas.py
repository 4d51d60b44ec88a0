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

    Entries cannot be recomputed, so they precede deltas and are replicated however many of their voters remain.
    """
    state, node_id = local.state, local.node_id
    segments = _list_assigned_segments(local, layout, MAX_REPLICA_COUNT, first_epoch)
    # A segment is downloaded in order, so its last epoch finds a missing one without a scan of all its entries.
    yield from (HeldEpoch(segment[-1], False) for segment in segments)
    yield from (HeldEpoch(epoch, False) for segment in segments for epoch in segment)
    for replica_count in sorted({MIN_REPLICA_COUNT, layout.count_delta_replicas(len(state.registry), state.epoch)}):
        last_epoch = _find_last_replicated_delta(local, layout, replica_count)
        segments = _list_assigned_segments(local, layout, replica_count, last_epoch)
        yield from (HeldEpoch(epoch, True) for segment in segments for epoch in segment)
    presence_epoch = state.accounts[node_id].presence_epoch if node_id in state.registry else state.epoch
    for epoch in range(max(0, min(presence_epoch, first_epoch)), state.epoch):
        yield HeldEpoch(epoch + 1, epoch >= max(presence_epoch, layout.find_retention_start(state.epoch)))


def _find_last_replicated_delta(local: LocalState, layout: StorageLayout, replica_count: int) -> int:
    """A delta needs replicas once fewer than `replica_count` of its honest voters remain, or they may delete it."""
    state = local.state
    presence_epochs = sorted(state.accounts[node_id].presence_epoch for node_id in state.registry)
    voter_count = count_hostile_nodes(len(state.registry), local.config) + replica_count
    return max(min(presence_epochs[voter_count - 1 :], default=state.epoch), layout.find_retention_start(state.epoch))


def _list_assigned_segments(
    local: LocalState, layout: StorageLayout, replica_count: int, last_epoch: int
) -> list[range]:
    """Return the epochs up to `last_epoch` of each segment that has this node among its `replica_count` replicas.

    The segments in which this node ranks highest come first, so that a shortage of traffic thins all of them equally.
    """
    length, ranks = layout.segment_epochs, []
    for start in range(0, last_epoch, length):
        if local.node_id in (replicas := rank_replicas(local.state, start)[:replica_count]):
            ranks.append((replicas.index(local.node_id), start))
    return [range(start + 1, min(start + length, last_epoch) + 1) for _, start in sorted(ranks)]
