"""Decides when an era ends, and draws the groups of the next one. See journal/scheduled-draws.md.

A scheduled era starts every `mesh.era_epochs`. The epoch, candidates and group count of its draw are fixed before the
seed is known, so it gets a large share of the forgery bound. Attackers can influence all three for an early draw,
which therefore gets a far smaller share, and lasts only until the next scheduled one.
"""

import itertools
import math
from fractions import Fraction

import numpy as np
from msgspec.structs import replace

from loom_mesh.chain.beacon import derive_initial_beacon, shuffle_nodes
from loom_mesh.chain.bitmaps import build_mask, encode_mask
from loom_mesh.chain.caching import cache_latest_call
from loom_mesh.chain.candidates import LAG_EPOCHS, select_candidates
from loom_mesh.chain.config import MeshConfig
from loom_mesh.chain.epoch_records import MAX_UNMATCHED_FOUNDER_COUNT, Era
from loom_mesh.chain.forgery_budget import (
    choose_group_count,
    compute_early_limit,
    compute_group_limit,
    compute_scheduled_limit,
)
from loom_mesh.chain.genesis import Genesis
from loom_mesh.chain.links import compute_relay_factor, encode_link, get_reachability
from loom_mesh.chain.planner import plan_exchange
from loom_mesh.chain.profile_table import IntegerArray
from loom_mesh.chain.reachability import is_public
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.task_sizes import list_slow_members
from loom_mesh.chain.thresholds import MAX_ATTESTER_COUNT, compute_frozen_threshold, count_hostile_nodes
from loom_mesh.crypto.hashing import hash_values

NOTICE_EPOCHS = 16  # From the announcement of an era to its first assignment, at most an eighth of an era.
MIN_LARGE_CANDIDATE_COUNT = 1000  # From this count on, the notice is twice as long.
# An era ends at once when this fraction of its attesters has left, or of the candidates is new.
CHANGE_DIVISOR, HEALTHY_CHANGE_DIVISOR = 5, 3
DEPLETED_GROUP_DIVISOR = 10
MAX_EARLY_DRAW_COUNT = 2  # Between two scheduled eras, for depleted groups alone. Their members can force those draws.
FOUNDER_RELINK_EPOCHS = (4, 8, 16)  # The genesis only guesses the founders' reachability, and they correct it early.
FOUNDER_RELINK_DIVISOR = 50  # Backups replace this fraction of the members at less cost than an unannounced era.


def find_scheduled_start(mesh: MeshConfig, epoch: int) -> int:
    """Return the first start of a scheduled era from `epoch` on."""
    return epoch + (1 - epoch) % mesh.era_epochs


def _count_notice_epochs(mesh: MeshConfig, state: ChainState) -> int:
    is_large = len(state.candidates.nodes) >= MIN_LARGE_CANDIDATE_COUNT
    return min(NOTICE_EPOCHS, mesh.era_epochs // 8) * (1 + is_large)


def _list_drawn_candidates(mesh: MeshConfig, state: ChainState) -> tuple[int, ...]:
    """Without hostile nodes, groups have one member, so a departed candidate would leave one empty."""
    candidates = select_candidates(state).nodes
    return candidates if mesh.max_hostile_fraction else tuple(filter(set(state.registry).__contains__, candidates))


def _order_candidates(genesis: Genesis, state: ChainState, is_founding: bool) -> tuple[bytes, tuple[int, ...]]:
    """Return the seed and the order of a draw. All draws among the founders repeat the first one."""
    beacon = derive_initial_beacon(genesis.seed) if is_founding else state.beacon
    seed, candidates = hash_values("era", beacon, 1), _list_drawn_candidates(genesis.config.mesh, state)
    if is_founding and genesis.predecessor:  # A node that stays away from an upgrade changes the later founders' ids.
        ranks = {node_id: hash_values("founder", seed, state.get_key_hash(node_id)) for node_id in candidates}
        return seed, tuple(sorted(candidates, key=ranks.__getitem__))
    return seed, shuffle_nodes(candidates, "groups", seed)


def _is_viable(era: Era) -> bool:
    """Departures of candidates make the groups uneven and raise the threshold."""
    min_size = min(MAX_ATTESTER_COUNT, era.threshold * 9 // 8)
    return len(era.links) == era.candidate_count or era.group_count == 1 or min(map(len, era.groups)) >= min_size


def _draw_era(genesis: Genesis, state: ChainState, start_epoch: int, is_scheduled: bool) -> Era:
    config, plan, mesh, registry = genesis.config, genesis.plan, genesis.config.mesh, set(state.registry)
    # The last leader of a predecessor can influence the first beacon values of its successor.
    is_founding = state.epoch <= LAG_EPOCHS and (not is_scheduled or genesis.predecessor is not None)
    seed, order = _order_candidates(genesis, state, is_founding)
    profiles = (state.accounts[node_id].profile for node_id in order if node_id in registry)
    links = bytes(encode_link(profile, plan.uplink_bytes_per_second) for profile in profiles)
    guessed_count = 0 if state.epoch else sum(not (member.reachability or member.address) for member in genesis.members)
    is_provisional, relay_factor = guessed_count > MAX_UNMATCHED_FOUNDER_COUNT, compute_relay_factor(links)
    is_mostly_public = 2 * sum(is_public(get_reachability(link)) for link in links) > len(links)

    def cut_groups(max_group_count: int, draw_limit: Fraction) -> Era:
        exchange = plan_exchange(config, plan.body_bytes, len(links), relay_factor, is_mostly_public, max_group_count)
        group_count = exchange.topology.group_count
        bounds = itertools.pairwise(len(order) * group // group_count for group in range(group_count + 1))
        groups = tuple(tuple(filter(registry.__contains__, order[start:end])) for start, end in bounds)
        size, limit = min(MAX_ATTESTER_COUNT, max(map(len, groups))), compute_group_limit(mesh, draw_limit, group_count)
        threshold = compute_frozen_threshold(order, registry, size, mesh, limit)
        era = Era(start_epoch, seed, groups, threshold, len(order), exchange, links, is_provisional)
        return replace(era, slow_members=encode_mask(build_mask(list_slow_members(state, era))))

    if genesis.predecessor is None if is_founding else is_scheduled:
        draw_limit = compute_scheduled_limit(mesh, 1 if is_founding else start_epoch)
        group_count = choose_group_count(len(order), mesh, draw_limit, plan.max_group_count)
        if (era := cut_groups(group_count, draw_limit)).group_count == group_count and _is_viable(era):
            return era
    draw_limit = compute_early_limit(mesh, start_epoch, plan.max_group_count)
    era = cut_groups(choose_group_count(len(links), mesh, draw_limit, plan.max_group_count), draw_limit)
    while not _is_viable(era):
        era = cut_groups(era.group_count * 3 // 4, draw_limit)
    return era


def _draw_early_era(genesis: Genesis, state: ChainState, previous: Era, start_epoch: int) -> Era:
    era = _draw_era(genesis, state, start_epoch, is_scheduled=False)
    return replace(era, early_draw_count=previous.early_draw_count + (state.epoch > LAG_EPOCHS))


def _has_depleted_groups(mesh: MeshConfig, era: Era, registry: set[int]) -> bool:
    """A group is depleted if departures leave it no threshold once its hostile share withholds."""
    min_count, depleted_count = math.ceil(era.threshold / (1 - Fraction(str(mesh.max_hostile_fraction)))), 0
    for attesters in map(era.get_attesters, range(era.group_count)):
        depleted_count += len(registry.intersection(attesters)) < min(min_count, len(attesters))
    return DEPLETED_GROUP_DIVISOR * depleted_count >= era.group_count


@cache_latest_call
def _index_members(era: Era) -> tuple[set[int], IntegerArray, IntegerArray, set[int], set[int]]:
    """Return the members as a set and as an array, their reachability, the public members and the attesters."""
    members, classes = list(itertools.chain(*era.groups)), list(map(get_reachability, era.links))
    collectors = {node_id for node_id, item in zip(members, classes, strict=True) if is_public(item)}
    return (
        set(members),
        np.array(members),
        np.array(classes),
        collectors,
        set(itertools.chain(*map(era.get_attesters, range(era.group_count)))),
    )


def _is_obsolete(mesh: MeshConfig, state: ChainState, era: Era) -> bool:
    """Return whether `era` must end at once. The hostile members of a single group cannot cause that."""
    if era.is_provisional:
        quiet_epoch_count = state.epoch - max(0, *(account.presence_epoch for account in state.accounts))
        return quiet_epoch_count >= FOUNDER_RELINK_EPOCHS[0] + 1 or state.epoch >= FOUNDER_RELINK_EPOCHS[-1]
    members, member_ids, classes, collectors, attesters = _index_members(era)
    relinked_count = int(np.count_nonzero(state.profiles.reachability[member_ids] != classes))
    registry, frozen_nodes = set(state.registry), _list_drawn_candidates(mesh, state)
    candidates = registry.intersection(frozen_nodes)
    # Where a capture is possible, an early draw has fewer groups, so healthy groups are worth keeping.
    is_capturable = era.threshold <= count_hostile_nodes(era.candidate_count, mesh)
    is_healthy = is_capturable and not _has_depleted_groups(mesh, era, registry)
    divisor = HEALTHY_CHANGE_DIVISOR if is_healthy else CHANGE_DIVISOR
    return (
        CHANGE_DIVISOR * relinked_count >= len(era.links)
        or (FOUNDER_RELINK_DIVISOR * relinked_count > len(era.links) and state.epoch in FOUNDER_RELINK_EPOCHS)
        or 2 * len(collectors.intersection(state.roster.public_nodes)) < len(collectors)
        or not (collectors or candidates.isdisjoint(state.roster.public_nodes))
        or divisor * len(candidates - members) >= len(candidates)
        or divisor * len(attesters - registry) >= len(attesters)
        or divisor * abs(len(frozen_nodes) - era.candidate_count) >= len(frozen_nodes)
    )


def _announce_era(genesis: Genesis, state: ChainState, era: Era, epoch: int) -> Era | None:
    mesh = genesis.config.mesh
    scheduled_start, notice_epochs = find_scheduled_start(mesh, epoch), _count_notice_epochs(mesh, state)
    if scheduled_start - epoch <= notice_epochs:
        return _draw_era(genesis, state, scheduled_start, is_scheduled=True)
    if (
        state.epoch > LAG_EPOCHS  # A draw among the founders would repeat the same groups.
        and scheduled_start - epoch > 3 * notice_epochs  # A shorter era would not repay the reset of the residuals.
        and era.early_draw_count < MAX_EARLY_DRAW_COUNT
        and _has_depleted_groups(mesh, era, set(state.registry))
    ):
        return _draw_early_era(genesis, state, era, epoch + notice_epochs)
    return None


def advance_eras(genesis: Genesis, state: ChainState, era: Era | None, epoch: int) -> tuple[Era, Era | None]:
    """Return the era of `epoch` and the announced one. `era` is that of the epoch before, and `state` is the base."""
    if era is None:
        return _draw_era(genesis, state, epoch, is_scheduled=False), None
    mesh, next_era = genesis.config.mesh, state.next_era or _announce_era(genesis, state, era, epoch)
    if next_era and next_era.start_epoch == epoch:
        if state.next_era is None:
            return next_era, None
        era, next_era = next_era, None
    if not _is_obsolete(mesh, state, era):
        return era, next_era
    is_next_scheduled = next_era and next_era.start_epoch == find_scheduled_start(mesh, epoch)
    return _draw_early_era(genesis, state, era, epoch), next_era if is_next_scheduled else None
