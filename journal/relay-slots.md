# Slots in the tree of the certificates

**M**: `benchmarks/broadcast_tree.py`, 4,000 nodes. **C**: calculated on the product's tree, with a bulk datagram ahead of 35% of the relays and no faults.
**R**: 4,000 real processes. A time runs from the first origin until a share of the nodes hold the certificate.

## What a hop waits for

Replaying the chain gives each node's planned parent, and the event logs give each hop (R, `64392bb3`, blocks 98 to 116, three times the true speed).

| Suspected cause | Measurement |
|---|---|
| Queues and verification | The median hop of a prepare certificate was 0.03 to 0.06 s *faster* than planned below the first level. The plan allows 0.13 s besides the copies |
| Departed or lagging relays | About 1% of those with three or more children. Most had no miss yet, so an earlier demotion would gain little |
| A departed root | About 0.4 s in each of the seven epochs that its misses take |
| The finalization | Until 75% had finalized took 0.7 s longer than until they had locked. At 1.25 times the true speed that difference vanished, so it was mostly the test machines' CPU |
| **The plan itself** | 2.6 s for 75% and 3.1 s for 90%, of 3.1 to 3.4 and 3.8 to 4.3 s |

So the [priority search tree](broadcast-trees.md) was the cost. An interval's size ignores the rate of its head, so slow nodes ended branches late. Public nodes of any rate supplied
the symmetric NATs, even absent ones. A greedy schedule with six children needs 2.33 s for 74% and 2.45 s for 90%, against 2.82 and 3.38 (C), but one departure moves most of its edges.

## Decision

Only the best 22% form the priority search tree. Each has slots in proportion to its declared rate, six at most, and the other nodes take them by hashing. Symmetric NATs take
slots of public nodes in the same way, in both trees. The upper relays of operations no longer come from the fastest 15%, and nodes below 0.8 times the plan relay operations later.

| Leaves (C) | 74%, s | 90%, s | Edges moved per departure |
|---|---|---|---|
| In the priority search tree, as before | 2.82 | 3.38 | 2.1 |
| Slots until a common deadline, linear probing | 2.51 | 2.76 | 22 |
| The same with a new hash in each round | 2.48 | 2.74 | 16 |
| Slots by rate alone, linear probing | 2.57 | 2.89 | 15 |
| **Slots by rate alone, a new hash in each round** | 2.59 | 2.93 | 6.5 |

A deadline makes a relay's slots depend on its arrival time, which every change above it shifts. The last row is the product's; without the change to the upper relays of operations it has 2.65 and 3.01.

| M, seeds 1 to 3 | 70%, s: before; after | 90%, s: before; after |
|---|---|---|
| 1.7% silent public nodes | 2.83, 2.84, 2.89; **2.58, 2.65, 2.54** | 3.63, 3.66, 3.70; **3.10, 3.22, 3.06** |
| Also 1.5% of the relays drop everything, anew in each epoch | 3.01, 3.09, 2.93; 2.82, 2.86, 2.67 | 3.91, 4.07, 3.89; 3.52, 3.66, 3.36 |
| 10% silent public nodes | 2.89, 2.87, 2.88; 2.63, 2.74, 2.57 | 3.68, 3.67, 3.71; 3.22, 3.36, 3.15 |
| They declare the fastest uplinks behind NAT | 8.06, 6.86, 7.01; 6.89, 7.06, 7.05 | 8.95, 7.77, 7.92; 7.67, 7.83, 7.82 |

With 5% of the relays dropping, one seed showed no gain. In blocks without tasks, 75% of real nodes locked after 2.4 to 2.5 s instead of 2.8 to 3.0, and 90% after 2.8 to 3.0 s instead of 3.4 to 3.7.
Those runs had 1.25 and 3 times the true speed, and other changes too. A run with starved machines showed no gain.

**Cost.** Three times as many edges move, which is about 20 bytes per node and epoch (C). Public attackers that declare the fastest uplinks can become the parents of all symmetric NATs in this tree, as punchable ones
already could for the other nodes. Those keep their parent in the tree of operations, whose slots ignore rates above the plan, and their backup. With 10% such nodes, all silent, 70% held a certificate after 2.72 s instead of 3.03, and 99% after 4.54 instead of 5.30 (M, one seed, after three epochs).

Attackers that relay late were run later: a tenth of the nodes are public, declare the fastest uplinks, and hold each certificate for 2 s. I tried slots for symmetric NATs that ignore rates above the plan (M with that attack added; two seeds, two commit certificates each):

| Slots | Symmetric NATs with a hostile parent | 74% of the honest nodes, s: without attack; with it | 90%, s: without; with |
|---|---|---|---|
| **By the declared rate** | 94%, 97% | 2.60, 2.65; 2.96, 2.95 | 3.05, 3.12; 3.93, 3.90 |
| At most the planned rate | 58%, 55% | 2.68, 2.77; 2.85, 2.99 | 3.25, 3.26; 3.58, 3.71 |

The limit delays every healthy quorum by 0.1 s per phase, and gains nothing measurable for the quorum under attack, since a late parent's children ask their backups. Over a third of the public nodes are hostile there anyway. It was not adopted.

## Bitmaps

A compressed bitmap had one flag per 32 members, which a certificate never needs. Omitting them saves 15 of 620 bytes, or 0.05 s (C). The decoder reads both forms. Frozen readers know only the old one,
so the extended certificate of an upgraded run has a plain bitmap.

## The second leader

Its proposal climbed the tree, and reached the median node after 2.6 to 5.3 s, against 2.0 s for a first leader's (R). It now opens paths to the roots too, two epochs ahead. The gain was not measured.

## Not built

| Option | Gain | Reason |
|---|---|---|
| Signers coded against the previous commit certificate | Their entropy falls from 450 to 345-410 bytes (R), about 0.25 s | The roots create several versions, so each edge needs its own reference, and a lost copy would also cost the next one |
| Signers coded by planned arrival time | 450 to 390-430 bytes (R) | Too little, now that arrivals are closer together |
| No digest in a commit certificate | 0.1 s (C) | A node that lags needs it |
| Eight children; ten | 0.08; 0.09 s (C) | The byte table reserves six copies |
| One, two or six roots | Within 0.04 s (C) | |
| Fast public nodes as inner nodes | 0.18 s (C) | They have the fullest windows |
| Backups from a higher level, and shorter waits before a request | 0.07 s with 5% faulty relays (M) | The busiest node sent 28% more. A repaired copy is too late for the quorum anyway |

## What remains

Of 2.6 s, about 1.5 s are the signers, 0.25 s bulk datagrams ahead of a copy, and 0.25 s the distance to the greedy schedule (C).
