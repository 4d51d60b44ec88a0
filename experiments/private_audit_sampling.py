"""Compares two ways to sample merges while a coalition suppresses each sample that it can.

See journal/merge-audits.md. Usage: python experiments/private_audit_sampling.py HOSTILE_COUNT
"""

import random
import sys

from loom_mesh.chain.beacon import build_beacon_message, draw_integer
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.crypto.keys import NodeKey
from loom_mesh.testbed.simulator.modelled_crypto import LinearScheme

NODE_COUNT, EPOCH_COUNT, SAMPLE_PROBABILITY = 20, 50_000, 0.1
REPORT_BLOCK_COUNT = 5  # Between the first block that can hold a node's report and the last that knows the assignment.
RESOLUTION = 10**9


def is_hit(key: NodeKey, epoch: int, probability: float) -> bool:
    return draw_integer(RESOLUTION, key.sign_message(build_beacon_message(b"run", epoch))) < probability * RESOLUTION


def is_sampled_by_leader(keys: list[NodeKey], hostile_count: int, epoch: int, leaders: list[int]) -> bool:
    """A hostile leader withholds a block with a sample, and the next view draws again."""
    for leader in leaders:
        if not is_hit(keys[leader], epoch, SAMPLE_PROBABILITY):
            return False
        if leader >= hostile_count:
            return True
    return False


def is_sampled_by_any_node(keys: list[NodeKey], hostile_count: int, epoch: int, leaders: list[int]) -> bool:
    """Each node reports a hit of its own signature. Hostile nodes report none, and hostile leaders include none."""
    probability = 1 - (1 - SAMPLE_PROBABILITY) ** (1 / len(keys))
    return max(leaders) >= hostile_count and any(is_hit(key, epoch, probability) for key in keys[hostile_count:])


def main(hostile_count: int) -> None:
    keys = [NodeKey(hash_values("key", index), LinearScheme()) for index in range(NODE_COUNT)]
    generator = random.Random(0)
    schedule = [generator.sample(range(NODE_COUNT), REPORT_BLOCK_COUNT) for _ in range(EPOCH_COUNT)]
    for is_sampled in (is_sampled_by_leader, is_sampled_by_any_node):
        count = sum(is_sampled(keys, hostile_count, epoch, leaders) for epoch, leaders in enumerate(schedule))
        print(f"{is_sampled.__name__}: {count / EPOCH_COUNT / SAMPLE_PROBABILITY:.3f} of the nominal rate")


if __name__ == "__main__":
    main(int(sys.argv[1]))
