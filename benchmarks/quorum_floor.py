"""Calculates the mean time until churn ends the quorum, in an idealized mesh whose epochs all take equally long.

A tenth of the nodes abstain. Each honest node departs at 0.3 per hour, and joiners keep the registry size constant.
A departure is permanent, or loses the vote log, or neither. A permanent one blocks votes until its eviction, and a lost
log for two blocks. The quorum ends when more than `f` nodes abstain from one block.
"""

import math

import numpy as np

from loom_mesh.chain.planner import CHURN_PER_HOUR
from loom_mesh.chain.thresholds import compute_quorum

STEP_COUNT = 60


def compute_mean_hours(node_count, epoch_seconds, shares):
    """Element `i` of `shares` is the share of departures that are absent from `i + 1` blocks."""
    honest_count = node_count - round(0.1 * node_count)
    size = honest_count - compute_quorum(node_count) + 1
    rate = CHURN_PER_HOUR * honest_count * epoch_seconds / 3600
    # Axis `i` counts the nodes that will be absent from `i + 1` more blocks.
    state = np.zeros((size,) * len(shares))
    state.flat[0], is_live = 1, sum(np.indices(state.shape, sparse=True)) < size
    for _ in range(STEP_COUNT):
        for axis, share in enumerate(shares):
            mean = rate * share
            arrivals = sum(np.eye(size, k=-count) * mean**count / math.factorial(count) for count in range(size))
            state = np.moveaxis(np.tensordot(arrivals * math.exp(-mean), state, (1, axis)), 0, axis)
        state *= is_live
        survival = state.sum()
        state = np.multiply.outer(state.sum(axis=0) / survival, np.arange(size) == 0)
    return epoch_seconds / 3600 / max(1 - survival, 1e-13)


def list_shares(permanent_share, block_count):
    """Return the simulator's mix: a fifth of the departures are clean, and two thirds of the returns lack the log."""
    shares = [0.0] * max(2, block_count)
    shares[0] += 0.2 * permanent_share
    shares[1] += (1 - permanent_share) * 2 / 3
    shares[block_count - 1] += 0.8 * permanent_share
    return shares


def main():
    print("permanent share, epoch minutes, nodes: mean hours if a crashed node is absent from 1, 4 or 5 blocks")
    for permanent_share in (0.4, 1):
        for minutes in (4, 10):
            for node_count in (16, 32, 64):
                shares = (list_shares(permanent_share, block_count) for block_count in (1, 4, 5))
                hours = (f"{compute_mean_hours(node_count, 60 * minutes, item):.3g}" for item in shares)
                print(f"{permanent_share}, {minutes}, {node_count}:", *hours)


if __name__ == "__main__":
    main()
