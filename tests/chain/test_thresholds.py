import math
from fractions import Fraction

import pytest

from loom_mesh.chain.config import MeshConfig
from loom_mesh.chain.thresholds import (
    compute_frozen_threshold,
    compute_quorum,
    compute_tail_probability,
    compute_threshold,
)


def test_quorums_intersect_in_an_honest_node_and_exist_without_f_nodes():
    for node_count in [*range(1, 200), 4000, 10_000]:
        quorum, fault_count = compute_quorum(node_count), (node_count - 1) // 3
        assert 2 * quorum - node_count > fault_count
        assert quorum <= node_count - fault_count


def test_tail_probability_equals_the_hypergeometric_sum():
    node_count = 12
    for marked_count in range(node_count + 1):
        for sample_size in range(node_count + 1):
            for at_least in range(sample_size + 3):
                draw_count = sum(
                    math.comb(marked_count, count) * math.comb(node_count - marked_count, sample_size - count)
                    for count in range(at_least, sample_size + 1)
                )
                expected = Fraction(draw_count, math.comb(node_count, sample_size))
                assert compute_tail_probability(node_count, marked_count, sample_size, at_least) == expected


@pytest.mark.parametrize(
    ("node_count", "group_size", "expected"),
    [(1, 1, 1), (16, 8, 3), (32, 11, 5), (64, 18, 10), (256, 29, 18), (1000, 30, 19), (4000, 32, 20), (4000, 5, 6)],
)
def test_threshold_is_the_smallest_that_meets_the_forgery_bound(node_count, group_size, expected):
    assert compute_threshold(node_count, group_size, MeshConfig(), Fraction(1, 10**9)) == expected


@pytest.mark.parametrize("replaced_count", [0, 100, 300, 500])
def test_threshold_holds_if_honest_newcomers_have_replaced_honest_candidates(replaced_count):
    registry, limit = set(range(replaced_count, replaced_count + 1000)), Fraction(1, 10**12)
    threshold = compute_frozen_threshold(range(1000), registry, 50, MeshConfig(), limit)
    tails = [compute_tail_probability(1000 - replaced_count, 150, 50, count) for count in (threshold, threshold - 1)]
    assert tails[0] <= limit < tails[1]
