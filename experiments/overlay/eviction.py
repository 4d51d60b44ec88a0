"""Upper bounds on the eviction of a running honest node. `python -m experiments.overlay.eviction`.

A node misses an epoch only if that epoch's leader is hostile, or if its heartbeat reaches no honest root. Each miss
adds the next candidate at each level that lost the heartbeat. From its third miss on, the node also broadcasts a
`Presence` in every second epoch, and draws a new neighbor for it.
"""

import math

from experiments.overlay.byte_table import CELL_COPY_COUNT, COPY_COUNT
from experiments.overlay.layout import GROUP_DEGREE, OUTER_DEGREE

EVICTION_MISS_COUNT = 12
SUSPECT_MISS_COUNT = 3
WITNESS_COUNT, WITNESS_THRESHOLD = 10, 6


def compute_tail_probability(count: int, at_least: int, probability: float) -> float:
    terms = (
        math.comb(count, k) * probability**k * (1 - probability) ** (count - k) for k in range(at_least, count + 1)
    )
    return sum(terms)


def compute_miss_probability(miss_count: int, hostile_share: float, peer_share: float, has_presence: bool) -> float:
    """Return a bound on `miss_count` misses in a row. `peer_share` of the node's possible peers are hostile.

    If the node is cut off until its miss number `k`, then `k - 1` further candidates are hostile too, and so are the
    leaders of all later epochs. Above the cells, the hostile share of the candidates is at most `peer_share` too.
    """
    cell_count = CELL_COPY_COUNT + 1
    probability = hostile_share**miss_count
    for cut_count in range(1, miss_count + 1):
        tree = peer_share ** (cell_count + cut_count - 1) + 3 * peer_share ** (COPY_COUNT + cut_count - 1)
        presence_count = max(0, cut_count - SUSPECT_MISS_COUNT) // 2 if has_presence else 0
        eclipse = peer_share ** (GROUP_DEGREE + OUTER_DEGREE + presence_count) + hostile_share**presence_count
        probability += min(1.0, tree) * min(1.0, eclipse) * hostile_share ** (miss_count - cut_count)
    return probability


def compute_eviction_probability(
    hostile_share: float, peer_share: float, has_presence: bool, has_witnesses: bool
) -> float:
    """Return the bound for one node and one starting epoch. Witnesses report only in long epochs."""
    probability = compute_miss_probability(EVICTION_MISS_COUNT, hostile_share, peer_share, has_presence)
    if has_witnesses:
        # An honest witness reports only a node whose `Presence` it has not received.
        eclipse = peer_share ** (GROUP_DEGREE + OUTER_DEGREE + 1) if has_presence else 1.0
        reports = min(1.0, compute_tail_probability(WITNESS_COUNT, WITNESS_THRESHOLD, hostile_share) + eclipse)
        probability += compute_miss_probability(SUSPECT_MISS_COUNT + 1, hostile_share, peer_share, False) * reports
    return probability


def main() -> None:
    for name, peer_share in (("punchable", 0.13), ("symmetric", 0.44)):
        for has_presence, has_witnesses in ((False, False), (True, False), (True, True)):
            probability = compute_eviction_probability(0.1, peer_share, has_presence, has_witnesses)
            print(f"{name} {has_presence=} {has_witnesses=} {probability:.1e}")


if __name__ == "__main__":
    main()
