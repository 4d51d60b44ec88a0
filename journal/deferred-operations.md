# Operations behind the parts: built and reverted

**G**: `benchmarks/operation_spread.py`, the product's gossip alone. **X**: `benchmarks/exchange_latency.py`, 4,000 nodes, with the copies of operations changed as named.
**R**: 4,000 real processes. A *body* is the bytes of the operations themselves.

## Problem

A node received about 5 kB of operations an epoch, for bodies of 2.9 kB (R, `64392bb3`). Headers were 1.1 kB and duplicates about 0.9 kB; announcements and requests added 0.6 kB.
A tenth of the nodes sent 11 kB or more, ahead of their sketches. The aim was 1.15 bodies, evenly spread.

| X, one epoch of one seed, on `64392bb3` | From the sketches' attestation to the delta, s |
|---|---|
| Three children, ahead of the sketches | 41.4 |
| One child for every node: the bound for striping | 39.6 |
| Behind all parts but those for later blocks | 38.0 |
| Behind all parts | 35.2 |
| No operations | 35.6 |

So the order mattered more than the distribution, and striped trees were not built. But a hop behind all parts took 3 to 5 s, and a path has twelve.

## The design

Commit `67eb9103` has it. Four fifths of the copies go to nodes without planned grandchildren. For those, the last upper node collected joins, returns, routine presences, receipts and proofs
for one vote phase, and sent them in one datagram behind all parts. Leaders named them 1.5 phases later, backups announced them later, and upper nodes drew upper backups.
It applied from 128 nodes on, while the mesh trained and had many operations.

| G, 2,000 nodes, seeds 1 and 2 | Before | Deferred |
|---|---|---|
| Bodies sent | 1.41, 1.43 | 1.37, 1.36 |
| Of those, ahead of the parts | 1.41, 1.43 | 0.67, 0.67 |
| Duplicates, in bodies | 0.07 | 0.04 |
| Seconds until a leader names an operation | 28, 29 | 37, 37 |

Batches saved less than I expected, because operations that wait behind a burst of parts already share datagrams.

## Why it was reverted

- **The gain shrank.** Once the delta's parts preceded operations and sketches left earlier, epochs fell from 12.9 to 12.6 s and from 12.9 to 12.7 s (X, two seeds, five epochs each). That model has no repairs of operations.
- **Joins neared their expiry.** They became final 6.4 blocks after their epoch instead of 5.1, and are valid for 8. Of 87, 16 took eight or nine blocks, against 1 of 81 (R, blocks 14 to 39, with other changes too).
- **Full uplinks starve it.** A deferred datagram waited 5.8 s on average, and 67 s at the worst 1% of the relays, against 2.2 and 18 s for other operations (R, on starved machines).
  With such loads, duplicates rose from 0.17 to 0.22 bodies (G). Real nodes received no fewer bytes per body.

Without joins and returns, about half of the gain would remain, for a second priority and three more timers.

## What else failed (G, 1,500 nodes, one seed each)

| Change | Bodies sent | Nodes that lack part of a body |
|---|---|---|
| None, with 15 kB of parts in 17 s | 1.46 | 21% |
| A requested operation is announced to the children instead of pushed | 1.49 | 33% |
| A node tells its parent of an operation that it has requested | 1.48 | 16% |
| Requests wait eight hops instead of 1.5 | 1.40, and 0.03 more in repairs of bodies | 32% |
| None, with 13 kB in 14 s | 1.45 | 12% |
| The batches, at the usual priority | 1.35 | 16% |
| Batches at the roots only | 1.37 | 24% |

The last two save 1% of a node's bytes, and delay joins as much as the reverted design. Two children instead of three lower the 99th percentile of the load by 28%, but lengthen the way down by a fifth (calculated).

## What remains

Operations still cost 1.4 to 1.5 bodies (G), and the relays still have three children. Slow nodes now relay last, which lowered the 90th percentile of copies per uplink rate from 3.7 to 3.1 (calculated; [slots](relay-slots.md)).

A relay gives short urgent operations a higher priority only until it has uploaded one body of any operations in an epoch. Among 16 simulated nodes, an attendance then waited 4 s behind receipts,
and missed the block after a failed view (1 of 24 seeds). The next block counted the misses. They now have [an allowance of their own](bugs/attendance-behind-receipts.md).

Every larger saving needs time, and registrations have none: their validity counts blocks, while their way takes seconds. Shorter epochs use up that margin even without any deferral.
From block 40 on, joins took 6.8 blocks of 14.5 s instead of 5.9 of 21 s, and 20 of 205 landed in the ninth block, too late, instead of 9 of 236 (R, `692e4bc9` against `64392bb3`). They are [now valid for 20](bugs/joins-expire.md).
