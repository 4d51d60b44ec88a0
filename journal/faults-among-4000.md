# Faults among 4,000 nodes

## The question

Do 4,000 real nodes of protocol 4 recover from a partition with and without a quorum, a mass departure and a restart of all, and do they keep the cap meanwhile?
One machine carries 1,000 nodes, whose trees are a level shallower and whose bodies are not full, and the release before recovered at that size but not at this one.
4,000 nodes need 48 machines of eight cores for their memory and their signatures. The same run is the first of this size to reach its final checks.

The scenario has the hosts of `benchmark-4000.toml`, and a time compression of 2. Times here are logged seconds, so a usual epoch takes 7 to 8.

## The first run: no recovery from a partition of a fifth

Real, seed 81001, at `73caf8bf`. A fifth of the nodes were cut off for 60 s after block 18. We stopped the run after block 26, before its other faults.

| Block | 19 | 20 | 21 | 22 | 23 | 24 | 25 | 26 |
|---|---|---|---|---|---|---|---|---|
| Seconds | 12 | 13 | 26 | 26 | 92 | 87 | 76 | 66 |
| Updates merged, of 64 | 64 | 64 | 64 | 63 | 0 | 59 | 43 | 0 |
| Second merges end, in seconds after the parent block | | -9 | 1 | 1 | 10 | 17 | 19 | 37 |
| Overruns | 0 | 0 | 0 | 44 | 1,925 | 1,347 | 667 | 282 |

The partition ended in block 22. P1 to P4 held, and the final checks took 80 s. An independent client made 94,610 requests to 148 nodes, and found no violation.

**The pipeline fell behind during the partition, and full windows kept it there.** The first merges of block 24 were computed 79 s before the parent block, but attested only 5 s after it.
The windows held little model data. In those that nodes itemized, mostly the fuller ones, a healthy block had 14 kB of parts and 6 kB of operations, and block 26 had 4 and 26 kB.
Nearly all of those operations were single presences of nodes with misses. Polls took 6 kB, inline proposals and templates up to 11 kB, and one aggregator received 55 kB of repeated votes.
The cut-off nodes needed 50 to 200 s to catch up. 240 nodes show none of this, since they have one merge round and room in their bodies.

## The second run: a relapse

Real, the same seed, at `deb4bde6`: with [reserves that join late merges](bugs/reserves-joined-too-late.md), fewer operations and polls after a slow epoch, and [each node's own reserve](view-reserve.md). Healthy epochs were as long as before.

| Block | 19 | 20 | 21 | 22 | 23 | 24 | 25 | 26 | 27 | 28 | 29 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Seconds | 12 | 15 | 19 | 20 | 33 | 31 | 19 | 127 | 22 | 36 | 112 |
| Updates merged, of 64 | 64 | 64 | 63 | 62 | 62 | 63 | 61 | 0 | 60 | 64 | 63 |
| Overruns | 0 | 0 | 0 | 1 | 64 | 4 | 0 | 2,417 | 3 | 4 | 1,087 |

Two more overruns were logged for block 18, by nodes that the partition cut off in it. We stopped the run after block 29, without its final checks.

**The mergers missed the delta.** All slices of block 26 were attested, but 1,500 nodes never had them all, and 490 had none. Of the latter, 91% had merged for that block or the next, against 30% of those with the whole delta.
Once the pipeline is behind, one window carries the first merges of two epochs. A merger then revokes the one credit that all parts share, and its parents skip the delta. Mergers are two fifths of the registry, so no quorum votes.

## The third run: no collapse, but slow epochs

Real, the same seed, at `d306c326`, on machines without AVX-512. [A late delta outranks the cap](bugs/full-relays-refused-a-late-delta.md), and [the next sketches wait for it](bugs/two-first-rounds.md).

| Block | 19 | 20 | 21 | 22 | 23 | 24 | 25 | 26 | 27 | 28 | 29 | 30 | 31 | 32 | 33 | 34 | 35 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Seconds | 11 | 13 | 20 | 18 | 23 | 22 | 18 | 18 | 20 | 23 | 20 | 18 | 18 | 18 | 17 | 17 | 17 |
| Updates merged, of 64 | 64 | 64 | 62 | 61 | 61 | 61 | 61 | 63 | 64 | 64 | 64 | 64 | 64 | 64 | 64 | 64 | 64 |
| Overruns | 0 | 0 | 0 | 6 | 118 | 40 | 47 | 53 | 174 | 22 | 12 | 4 | 1 | 1 | 0 | 0 | 0 |

No view failed. Ten more overruns were logged for block 18. We stopped after block 35, when epochs still took 2.3 times the usual.

**Full bodies kept the pipeline behind.** Epochs of that length have a full body of churn each, on top of the deferred operations, which flowed again from block 26 on. A mean merger then had 17 kB of operations instead of 5.5,
so it deferred its inputs until the parent block. That was ending slowly: of 28 first merges, 25 were attested after the parent of block 31, and 10 after that of block 35.

## The fourth run

**The question.** Does the pipeline regain its lead if operations wait eight blocks longer, and do 4,000 nodes then recover from a restart of all, which no run of this protocol has reached?

Real, seed 81002, at `a0f6b1e1` plus the change of `a8c9f46c`. The host took a core or more from several machines. To reach the restart within the budget, the faults came in another order, and the mass departure was left out.
A usual epoch took 6 to 7 s. We stopped after block 65. **Bold** blocks are empty; all others merged at least 62 of 64 updates.

| Fault | Seconds of its blocks, and of the next | Overruns | Worst window |
|---|---|---|---|
| A fifth cut off for 60 s, blocks 17 to 21 | 14, 12, 15, 16, 14; 18, 16, 12, 15, 8, 14, 12, 15, 15, 16, 18, 18, 19, 17 | 194 | 131% |
| All nodes killed for 10 s, as block 36 ended | 36; **30, 10, 11**, 19, 16, 15, 9, 12, 11, 10, 9, 12, then 10 to 11 up to block 56 | 116 | 228% |
| Two fifths cut off for 60 s, in block 57 | **98**, the default block; 16, 12, 13, 12, 11, 15, 11, 12 | 751 | 175% |

P1 to P4 and progress held, 3,390 updates replayed, and the final checks took 150 s. An independent client made 162,148 requests to 145 nodes, and found no violation. At least 3,948 nodes stayed registered.

**The mesh merges again after each fault, but never regained its usual epoch.** The first fault cost no empty block, the restart three, and the last fault one. The aim of 1.5 usual epochs within ten blocks held only at the margin after the restart.

- **Operations are the cause.** The pipeline regained its lead while they waited, and lost it when they flowed again from block 28 on. So the longer wait only postpones that backlog. Full bodies are not the whole cost:
  a mean node sent and received 19 kB of operations in block 32, and 4 kB in block 16. Half of it repaired bodies, since relays had forwarded other operations than the leader named. Bodies held up to 29 single presences.
  Blocks 40 and 48 had 12 and 14 kB, and blocks 41 to 56 one overrun in all. Bodies were still full in block 50.
- **The restart's overruns are rollback reports.** Their mean overrun had 35 kB of them. The kill fell between two nodes' finalizations, so each report probably carried the commit certificate of 600 bytes, to every peer that asked.
- **Two failed views** in block 63 gave one overrun of 115%, at a merger that relays. Bodies were probably still full. Single failed views in blocks 48 and 54 gave none.
- The partition without a quorum lasted under three periods of the cap's renewal, and the block 98 s. Its overruns were not traced.

## What is left to try

- A backlog of operations that all relays drain in one order, so that they hold the leader's choice, and a quota that counts headers.
- One commit certificate for each restarted node, instead of one per report.
- The mass departure, and all four faults in their first order.
