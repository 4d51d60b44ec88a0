# The time to an eviction

**R**: 4,000 real processes. **C**: calculated.

## Problem

A real run failed the progress check: a node that was down from epoch 2 was still registered in epoch 26 (R, `80b61b0`). An eviction took twelve blocks that each count a new
attendance, and only 52 to 62% of the blocks held one (R, three runs).

Pipelined epochs alternate between short and long, and an attendance needs three to six blocks to reach a body. So two often arrive for one leader, who counts the later one, and none for the next.
We could not tell from the chain how many never arrive.

I had expected every departure to be at risk. But the checker restarts a node's timeout whenever an earlier one is removed, and with this churn that happens at nearly every attendance.
So the first eviction of a run decided the verdict, and a run of 324 blocks had passed with slower ones.

## Options

Blocks from a stop until the registry lacks the node, for a stop in every epoch (C, on the attendances of two real chains of 130 blocks, and with one in every second block):

| Rule | First chain: median, most | Second chain | Every second block |
|---|---|---|---|
| Before | 22, 28 | 24, 28 | 28 |
| From three misses on, an attendance also counts one preceding block without any | 18, 22 | 19, 23 | 20 |
| **Up to three such blocks** | **18, 20** | **18, 23** | **20** |
| The same from two misses on | 17, 20 | 17, 21 | 18 |
| The same from five misses on | 19, 24 | 19, 24 | 22 |

A node sends a `Presence` from its third miss. So the leader of a later block could have cancelled its misses with or without an attendance, and the chosen rule keeps the nine such blocks
before an eviction. Starting at two misses would shorten them. Default blocks take no operation, and do not count. The last miss is always that of a real attendance.

| Not built | Why |
|---|---|
| Leaders count the oldest attendance first | It gains nothing for attendances that never arrive, as when one set of roots is hostile. The queue also delays the cancellation of misses |
| Several attendances count in one block, or one counts for the epochs since the previous | A hostile leader then supplies two or three misses, so far fewer of them evict an honest node |

**Result.** In the next real run (`64f0ea3`, 61 blocks, with a power loss and a kill of a tenth of the nodes), the first eviction came in block 18. All 114 came 15 to 19 blocks after the epoch of the
first miss, and the check passed (R).

**Limits.** If attendances reached 60% of the blocks independently at random, 2% of the evictions would take over 24 blocks, against 39% before (C). The real ones are more regular.
A node that stops before its `Join` is final has its first miss three blocks later. A `Presence` that it sent before its stop still cancels its misses.

## Honest evictions

The terms are those of [vote-tree.md](vote-tree.md#evictions), for a voter behind a symmetric NAT (C). Its heartbeats reach drawn relays in the last seven blocks before an eviction.
Its `Presence` does so in the last six, or in the last four if attackers make it [wait for the draw](body-size.md#the-burst-of-presences). They need a hostile leader or all those relays in each.

| Rule | Probability for those blocks | Per node and epoch |
|---|---|---|
| An attendance in every block, no draw | `(h + (1 - h) p⁴)⁶` = 2.3e-6 | 4e-8 |
| With the draw | 8.2e-6 | 1.4e-7 |
| 40% of the blocks lack an attendance and count | 5.6e-5 | 1e-6 |
| **Also four relays for the `Presence` from five misses on** | 1.3e-5 | **2.1e-7** |

The last two rows take 0.53 for each of three blocks without a `Presence`, 0.156 or 0.107 for each of four with one, and 0.64 because the twelfth miss may have to wait for an attendance.
Attackers that also hold a set of the root (at most 5%) could choose the empty blocks, which gives 6e-7 in that case. The path through the witnesses is unchanged at up to 3e-7, and so is the stated bound.
All rows assume that the node's own parent and backup in the tree of operations are hostile.

## The bytes of membership

| Presences per block, by cause (R) | Blocks 1 to 42 | 43 to 85 | 86 to 128 |
|---|---|---|---|
| A measured speed | 0.8 | 1.8 | 2.1 |
| A return after an eviction or a departure | 0.6 | 0.6 | 1.4 |
| A lost vote log | 0.7 | 0.5 | 0.7 |
| Three or more misses | 0.8 | 0.8 | 1.3 |
| Fewer misses; most are from nodes that are catching up | 1.0 | 1.4 | 2.3 |

I had hoped to drop the last row. But a node that was down for six epochs collects that many misses before its next heartbeat is counted, and then sends the same `Presence`.
Of a `Join`, 288 of 324 bytes are two keys and three signatures. Together, about 0.3 of the 16 to 23 kB that a node sends could go (C), so nothing was changed.

Bodies did not delay the votes. Although 50 to 99% of the nodes requested a part of each, the prepare votes followed the delta within 0.3 s in 57 of 60 blocks (R). Their cost is the relays' uplinks.

**Open.** The roots admit one body of operations per epoch without counting their headers. With many presences that is 6 kB on the wire, and three copies exceed a relay's guarantee of 12.4 kB.
After the kill of a tenth, a mean node received 9.6 kB of operations and sent 4.4 kB of repairs (R). Counting the headers would end that, but steady churn and credit already need 82% of such a quota (C),
and no run was left to test it. With 400 forgers, 41 of the 158 proofs of a false result in those full bodies banned nobody, nearly all because they had just expired (R).
A leader checked them against its finalized state, which is older than the block's parent. It now omits those that expire before its block, which frees their bytes; no large run has measured that.
Evidence [now lasts up to 128 blocks](bugs/credit-expires-in-full-bodies.md), not eight. Sending the oldest first was not built: relays under overload would prefer evidence that expires on its way.
