"""Quorum sizes and attestation thresholds, in exact arithmetic."""

import functools
import math
from collections.abc import Collection, Set
from fractions import Fraction

from loom_mesh.stored_runs.genesis_5.chain.config import MeshConfig

# Only this many members of a group attest. More would lengthen every attestation and add little availability.
MAX_ATTESTER_COUNT = 64
VIEWS_PER_ROUND = 3  # Also the view of the default block, which has no delta, operations or beacon value.
FIRST_EMPTY_VIEW = 2  # From here on, voters accept a block without a delta although they hold one.


def has_leader(view: int) -> bool:
    return view == 0 or view % VIEWS_PER_ROUND > 0


def compute_quorum(node_count: int) -> int:
    return 2 * node_count // 3 + 1


def count_hostile_nodes(node_count: int, config: MeshConfig) -> int:
    """Return the most hostile nodes that thresholds allow for. At least one node is assumed honest.

    A registry with a larger share is outside the guarantee, but a small one rounds up to as many as two nodes.
    """
    count = Fraction(str(config.max_hostile_fraction)) * node_count
    return min(node_count - 1, max(math.floor(count), min(2, math.ceil(count))))


@functools.lru_cache(maxsize=16)
def _count_tail_draws(node_count: int, marked_count: int, sample_size: int) -> list[int]:
    """Element `k` is the number of samples with at least `k` marked nodes, for `k` up to `sample_size + 1`."""
    unmarked_count = node_count - marked_count
    tails = [0] * (sample_size + 2)
    highest = min(sample_size, marked_count)
    draws = math.comb(marked_count, highest) * math.comb(unmarked_count, sample_size - highest)
    for count in range(highest, -1, -1):
        tails[count] = tails[count + 1] + draws
        draws *= count * (unmarked_count - sample_size + count)
        draws //= (marked_count - count + 1) * (sample_size - count + 1)
    return tails


def compute_tail_probability(node_count: int, marked_count: int, sample_size: int, at_least: int) -> Fraction:
    """Return the hypergeometric probability that a sample holds `at_least` marked nodes or more."""
    tails = _count_tail_draws(node_count, marked_count, sample_size)
    return Fraction(tails[max(0, min(at_least, sample_size + 1))], tails[0])


def _find_threshold(node_count: int, hostile_count: int, group_size: int, limit: Fraction) -> int:
    tails = _count_tail_draws(node_count, hostile_count, group_size)
    max_draw_count = math.floor(limit * tails[0])
    return next(count for count, draws in enumerate(tails) if draws <= max_draw_count)


def compute_threshold(node_count: int, group_size: int, config: MeshConfig, limit: Fraction) -> int:
    """Return the fewest signers that hostile nodes reach with probability `limit` at most, or `group_size + 1`."""
    return _find_threshold(node_count, count_hostile_nodes(node_count, config), group_size, limit)


def compute_frozen_threshold(
    candidates: Collection[int], registry: Set[int], group_size: int, config: MeshConfig, limit: Fraction
) -> int:
    """As `compute_threshold`, for a draw among the `candidates` that remain in `registry`.

    Hostile candidates may choose which of them leave once they know the seed, so all of them count as remaining.
    The hostile share of `registry` can consist of candidates alone, if its newcomers are honest.
    """
    hostile_count = count_hostile_nodes(len(candidates), config)
    registered_hostile_count = count_hostile_nodes(len(registry), config)
    remaining_count = sum(node_id in registry for node_id in candidates)
    honest_count = max(0, remaining_count - min(hostile_count, registered_hostile_count))
    threshold = _find_threshold(honest_count + hostile_count, hostile_count, group_size, limit)
    return min(threshold, registered_hostile_count + 1)
