"""Divides a run's forgery bound among its draws of groups, and chooses the group count that a draw's share allows.

A limit is the greatest probability that hostile nodes reach the threshold of any group, for one seed and one group
count. See journal/scheduled-draws.md.
"""

import functools
import math
from fractions import Fraction

from loom_mesh.stored_runs.genesis_5.chain.config import MeshConfig
from loom_mesh.stored_runs.genesis_5.chain.thresholds import (
    MAX_ATTESTER_COUNT,
    compute_tail_probability,
    compute_threshold,
    count_hostile_nodes,
)

RUN_EPOCHS = 50_000
RUN_BOUND_FACTOR = 4_000_000  # The bound of a run over `mesh.max_forgery_probability`.
SEEDS_PER_DRAW = 16  # Attackers that withhold blocks choose among fewer than two on average. The rest is slack.
SCHEDULED_SHARE = Fraction(3, 4)  # Of the bound. The rest is for an early draw in every epoch.
PLANNED_SHARE = Fraction(3, 4)  # For the epochs up to `mesh.final_epoch`. The rest is for an extension by steering.
MIN_PLANNED_EPOCHS = 1024  # So that a short trial has the groups of a longer run.
# By the largest group count: the share of members that may be hostile, late or gone at the end of an era, and the share
# of groups that must reach their threshold without them. The first groups gain the most, so they get less margin.
MARGINS = {3: (0.2, 0.99), 4: (0.3, 0.9), 11: (0.3, 0.95), 256: (0.3, 0.99)}


def compute_run_bound(mesh: MeshConfig) -> Fraction:
    """Return the greatest probability that hostile nodes capture a group within `RUN_EPOCHS`."""
    return min(Fraction(1), RUN_BOUND_FACTOR * Fraction(str(mesh.max_forgery_probability)))


def _compute_share(mesh: MeshConfig, start_epoch: int, interval_epochs: int) -> Fraction:
    """Return the bound's share for one seed of the draw for `start_epoch`, with one draw per `interval_epochs`."""
    planned_epochs = max(mesh.final_epoch or RUN_EPOCHS, MIN_PLANNED_EPOCHS)
    if planned_epochs > PLANNED_SHARE * RUN_EPOCHS:
        share, epoch_count = Fraction(1), RUN_EPOCHS
    elif start_epoch <= planned_epochs:
        share, epoch_count = PLANNED_SHARE, planned_epochs
    else:
        share, epoch_count = 1 - PLANNED_SHARE, RUN_EPOCHS
    return compute_run_bound(mesh) * share / SEEDS_PER_DRAW / math.ceil(epoch_count / interval_epochs)


def compute_scheduled_limit(mesh: MeshConfig, start_epoch: int = 1) -> Fraction:
    """For a draw whose epoch, candidates and group count are fixed before its seed is known."""
    return SCHEDULED_SHARE * _compute_share(mesh, start_epoch, mesh.era_epochs)


def compute_early_limit(mesh: MeshConfig, start_epoch: int, max_group_count: int) -> Fraction:
    """For a draw whose epoch and group count attackers may choose once they know its seed."""
    return (1 - SCHEDULED_SHARE) * _compute_share(mesh, start_epoch, 1) / max_group_count


def compute_group_limit(mesh: MeshConfig, draw_limit: Fraction, group_count: int) -> Fraction:
    """A `max_forgery_probability` that is too large to bound a run is the least limit of each group."""
    unbounded_limit = Fraction(str(mesh.max_forgery_probability)) * (compute_run_bound(mesh) == 1)
    return max(draw_limit / group_count, unbounded_limit)


def count_attesters(node_count: int, group_count: int) -> int:
    """Of the largest group."""
    return min(MAX_ATTESTER_COUNT, math.ceil(node_count / group_count))


def compute_group_threshold(node_count: int, group_count: int, mesh: MeshConfig, draw_limit: Fraction) -> int:
    limit = compute_group_limit(mesh, draw_limit, group_count)
    return compute_threshold(node_count, count_attesters(node_count, group_count), mesh, limit)


def _has_margin(node_count: int, group_count: int, threshold: int) -> bool:
    size, larger_count = divmod(node_count, group_count)
    absent_share, min_share = next(margin for limit, margin in MARGINS.items() if group_count <= limit)
    absent_count, failing_count = max(1, int(absent_share * node_count)), Fraction(0)
    for member_count, count in ((size, group_count - larger_count), (size + 1, larger_count)):
        attester_count = min(MAX_ATTESTER_COUNT, member_count)
        spare_count = attester_count - threshold
        failing_count += count * compute_tail_probability(node_count, absent_count, attester_count, spare_count + 1)
    return 1 - failing_count / group_count >= min_share


@functools.lru_cache(maxsize=16)
def choose_group_count(node_count: int, mesh: MeshConfig, draw_limit: Fraction, max_group_count: int) -> int:
    """Return the most groups that can reach their threshold. A registry too small for `mesh.group_count` gets fewer.

    Without hostile nodes, each node is a group: a second member would only repeat its work.
    """
    needs_margin = not mesh.group_count and count_hostile_nodes(node_count, mesh) > 0
    for group_count in range(min(mesh.group_count or max_group_count, node_count), 1, -1):
        threshold = compute_group_threshold(node_count, group_count, mesh, draw_limit)
        is_reachable = threshold <= min(MAX_ATTESTER_COUNT, node_count // group_count)
        if is_reachable and (not needs_margin or _has_margin(node_count, group_count, threshold)):
            return group_count
    return 1
