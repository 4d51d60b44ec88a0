"""Draws replica groups, relays and leaders from the beacon."""

import itertools

from loom_mesh.chain.beacon import shuffle_nodes
from loom_mesh.chain.bitmaps import decode_mask
from loom_mesh.chain.genesis import Genesis
from loom_mesh.chain.state import Assignment, ChainState, Era
from loom_mesh.chain.thresholds import MAX_ATTESTER_COUNT, compute_threshold
from loom_mesh.crypto.hashing import hash_values

MAX_INCOMPLETE_STREAK = 2
CREDIT_LAG_EPOCHS = 2  # In long epochs, the chain then also holds the claims of members that finished late.


def draw_era(genesis: Genesis, start_epoch: int, registry: tuple[int, ...], beacon: bytes) -> Era:
    order = shuffle_nodes(registry, "groups", beacon)
    group_count = genesis.plan.group_count
    bounds = [len(order) * group // group_count for group in range(group_count + 1)]
    groups = tuple(order[start:end] for start, end in itertools.pairwise(bounds))
    attester_count = min(MAX_ATTESTER_COUNT, max(map(len, groups)))
    return Era(start_epoch, groups, compute_threshold(len(order), attester_count, genesis.config.mesh))


def _has_few_working_members(state: ChainState, era: Era) -> bool:
    """Return whether two thirds of a group's margin earn no credit.

    With long tasks, a member that restarts or falls behind stays registered, but has no time to recompute the residual.
    """
    merged = state.find_merged_epoch(state.epoch - CREDIT_LAG_EPOCHS)
    if merged is None or merged.assignment.epoch < era.start_epoch:
        return False
    for group, bitmap in enumerate(merged.credited):
        size = len(era.get_attesters(group))
        credited_count = (decode_mask(bitmap) % 2**size).bit_count()
        if credited_count and 3 * (size - credited_count) > 2 * (size - era.threshold):
            return True
    return False


def is_era_over(genesis: Genesis, state: ChainState, era: Era, epoch: int) -> bool:
    """Return whether `epoch` needs new groups: by age, by repeated failure, or because half of a margin has left."""
    if epoch - era.start_epoch >= genesis.config.mesh.era_epochs:
        return True
    # An empty block usually follows an outage, in which the groups have lost their residuals.
    max_streak = MAX_INCOMPLETE_STREAK if any(state.merged_contributors) and not state.urgent_streak else 1
    if min(state.incomplete_streak, state.epoch - era.start_epoch + 1) >= max_streak:
        return True
    if state.urgent_streak and _has_few_working_members(state, era):
        return True
    registry = set(state.registry)
    committees = map(era.get_attesters, range(len(era.groups)))
    return any(2 * len(set(members) - registry) > max(0, len(members) - era.threshold) for members in committees)


def list_failed_leaders(parent: ChainState, view: int) -> tuple[int, ...]:
    """Add the leaders of the views before `view`. At most a sixth of the registry is barred from leading."""
    limit = len(parent.registry) // 6
    failed = map(parent.assignments[0].get_leader, range(min(view, limit)))
    return tuple(dict.fromkeys((*failed, *parent.failed_leaders)))[:limit]


def draw_assignment(state: ChainState, epoch: int, era: Era, batch_seed: bytes) -> tuple[Assignment, int]:
    """Return the assignment of `epoch`, whose base is `state`, and the leader of the epoch after it."""
    seed = hash_values("epoch", state.beacon, epoch)
    reachable = [node_id for node_id in state.registry if state.accounts[node_id].address] or list(state.registry)
    excluded = {*state.missed_heartbeats, *state.banned}
    active = [node_id for node_id in reachable if node_id not in excluded]
    # A hostile leader can omit a third of the heartbeats; that must not concentrate the roles on few nodes.
    relays = shuffle_nodes(active if 2 * len(active) > len(reachable) else reachable, "relays", seed)
    leader = state.next_leader if state.next_leader in relays else relays[len(relays) // 2]
    assignment = Assignment(epoch, state.epoch, state.block_hash, seed, era, state.registry, relays, leader, batch_seed)
    candidates = sorted(set(relays).difference(state.failed_leaders)) or relays
    return assignment, shuffle_nodes(candidates, "leader", seed)[0]
