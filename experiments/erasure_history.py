"""Compares the product's replicas with Reed-Solomon shards for one old segment. It needs `pip install zfec`.

Churn replaces 30% of the holders an hour, and a repair takes ten minutes. Replicas are replaced at once. In a code, one
node decodes the segment and replaces all lost shards once a quarter are gone. A tenth of the holders serve nothing. At
each step, the exact probability is computed that 60% of the nodes leaving at once would lose the segment.
"""

import math
import random
import time

import zfec

STEPS_PER_LIFETIME = 20
LIFETIME_COUNT = 2000
SURVIVING_SHARE = 0.4 * 0.9
PUBLIC_SHARE = 0.2 * 0.9  # What a reader behind a symmetric NAT reaches.
DELTA_BYTES = 2_625_798  # At 1.3B parameters and 4,000 nodes.


def compute_shortage_probability(holder_count, data_count, share):
    terms = (
        math.comb(holder_count, count) * share**count * (1 - share) ** (holder_count - count)
        for count in range(data_count)
    )
    return sum(terms)


def simulate_churn(data_count, shard_count):
    """Return the segments transferred per lifetime, and the mean probabilities of a loss and of a failed read."""
    generator, holder_count, transfer_count, holder_counts = random.Random(0), shard_count, 0.0, []
    for _ in range(STEPS_PER_LIFETIME * LIFETIME_COUNT):
        holder_count -= sum(generator.random() < 1 / STEPS_PER_LIFETIME for _ in range(holder_count))
        holder_counts.append(holder_count)
        if data_count == 1 or holder_count <= 0.75 * shard_count:
            transfer_count += (data_count > 1) + (shard_count - holder_count) / data_count
            holder_count = shard_count
    probabilities = (
        sum(compute_shortage_probability(count, data_count, share) for count in holder_counts) / len(holder_counts)
        for share in (SURVIVING_SHARE, PUBLIC_SHARE)
    )
    return transfer_count / LIFETIME_COUNT, *probabilities


def measure_codec_seconds(data_count, shard_count):
    """Return the time to encode one delta, and to decode it from parity shards."""
    blocks = [random.randbytes(DELTA_BYTES // data_count) for _ in range(data_count)]
    start_time = time.perf_counter()
    shards = zfec.Encoder(data_count, shard_count).encode(blocks)
    indices = list(range(shard_count - data_count, shard_count))
    assert zfec.Decoder(data_count, shard_count).decode(shards[-data_count:], indices) == blocks
    return time.perf_counter() - start_time


def main():
    for data_count, shard_count in ((1, 64), (4, 80), (8, 80), (16, 160), (25, 250)):
        transfer_count, loss, failed_read = simulate_churn(data_count, shard_count)
        seconds = measure_codec_seconds(data_count, shard_count) if data_count > 1 else 0
        print(f"{data_count} of {shard_count}: {transfer_count=:.1f} {loss=:.1e} {failed_read=:.1e} {seconds=:.2f}")


if __name__ == "__main__":
    main()
