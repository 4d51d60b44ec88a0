"""Compares replicas and erasure codes for one old delta under churn: repair traffic, and time without a readable copy.

Replicas follow the product's rule: a hash ranks the nodes, and the first few copy the delta. For an erasure code, one
node reads the delta and replaces all lost shards once the number of held shards falls to a threshold. Hostile nodes
accept data, claim to hold it and serve none. An unreadable delta counts as one loss, and is then recomputed.
"""

import random

HOLDER_COUNT = 96  # The reachable nodes of 128.
HOSTILE_COUNT = 13
STEPS_PER_LIFETIME = 20  # A repair takes one step: ten minutes at 30% churn an hour.
LIFETIME_COUNT = 20_000


def draw_departures(generator):
    return {node for node in range(HOLDER_COUNT) if generator.random() < 1 / STEPS_PER_LIFETIME}


def count_honest_nodes(nodes):
    return sum(node >= HOSTILE_COUNT for node in nodes)


def simulate_replicas(replica_count):
    generator, holders, transfer_count, loss_count = random.Random(0), set(range(HOLDER_COUNT)), 0, 0
    ranks = [generator.random() for _ in range(HOLDER_COUNT)]
    for _ in range(STEPS_PER_LIFETIME * LIFETIME_COUNT):
        for node in draw_departures(generator):
            holders.discard(node)
            ranks[node] = generator.random()
        loss_count += not count_honest_nodes(holders)
        assigned = set(sorted(range(HOLDER_COUNT), key=ranks.__getitem__)[:replica_count])
        transfer_count += len(assigned - holders)
        holders |= assigned
    return transfer_count, loss_count


def simulate_erasure_code(data_count, threshold, shard_count):
    generator, holders, transfer_count, loss_count = random.Random(0), set(range(HOLDER_COUNT)), 0, 0
    for _ in range(STEPS_PER_LIFETIME * LIFETIME_COUNT):
        holders -= draw_departures(generator)
        is_lost = count_honest_nodes(holders) < data_count
        loss_count += is_lost
        if is_lost or len(holders) <= threshold:
            added = generator.sample(sorted(set(range(HOLDER_COUNT)) - holders), shard_count - len(holders))
            transfer_count += 1 + len(added) / data_count
            holders.update(added)
    return transfer_count, loss_count


def main():
    designs = [(simulate_replicas, (count,)) for count in (4, 6, 8)]
    designs += [(simulate_erasure_code, shape) for shape in ((4, 12, 16), (8, 20, 28))]
    for simulate, shape in designs:
        transfer_count, loss_count = simulate(*shape)
        print(f"{simulate.__name__}{shape}: {transfer_count / LIFETIME_COUNT:.1f} deltas per lifetime, {loss_count=}")


if __name__ == "__main__":
    main()
