"""Quorum sizes and attestation thresholds, in exact arithmetic."""

import functools
import math
from collections.abc import Collection, Set
from fractions import Fraction

from loom_mesh.stored_runs.genesis_4.chain.config import MeshConfig

# Only this many members of a group attest. More would lengthen every attestation and add little availability.
MAX_ATTESTER_COUNT = 64
FIRST_EMPTY_VIEW = 2  # From here on, voters accept a block without a delta although they hold one.


def compute_quorum(node_count: int) -> int:
    return 2 * node_count // 3 + 1


def count_hostile_nodes(node_count: int, config: MeshConfig) -> int:
    """Return the most hostile nodes that thresholds allow for. At least one node is assumed honest."""
    return min(node_count - 1, math.ceil(Fraction(str(config.max_hostile_fraction)) * node_count))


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


def _find_threshold(node_count: int, hostile_count: int, group_size: int, config: MeshConfig) -> int:
    tails = _count_tail_draws(node_count, hostile_count, group_size)
    limit = math.floor(Fraction(str(config.max_forgery_probability)) * tails[0])
    return next(count for count, draws in enumerate(tails) if draws <= limit)


def compute_threshold(node_count: int, group_size: int, config: MeshConfig) -> int:
    """Return the fewest signers that meet the forgery bound; `group_size + 1` if no number does."""
    return _find_threshold(node_count, count_hostile_nodes(node_count, config), group_size, config)


def compute_frozen_threshold(
    candidates: Collection[int], registry: Set[int], group_size: int, config: MeshConfig
) -> int:
    """As `compute_threshold`, for a draw among the `candidates` that remain in `registry`.

    Hostile candidates may choose which of them leave once they know the seed, so all of them count as remaining.
    """
    remaining_count = sum(node_id in registry for node_id in candidates)
    honest_count = remaining_count - count_hostile_nodes(remaining_count, config)
    hostile_count = count_hostile_nodes(len(candidates), config)
    threshold = _find_threshold(honest_count + hostile_count, hostile_count, group_size, config)
    return min(threshold, count_hostile_nodes(len(registry), config) + 1)
