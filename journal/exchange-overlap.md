# Overlap, deadlines for sized tasks, and fixed edges

All figures are simulated with `benchmarks/epoch_time.py` unless noted, on the links, attackers and churn of `benchmark-512.toml` with 6 kB.
**256** has 256 nodes in 12 groups (seed 2), and **256/2** has 16 groups in two rounds (seed 3). Both assume fewer hostile nodes, to get
that many groups. Each cell is one run of 11 to 27 epochs, and other mechanisms changed between rows, so differences under 10% may be noise.

[exchange-at-scale.md](exchange-at-scale.md) has since replaced the release rule and the deferral of later epochs.

## Problem

At 512 nodes, groups trained at 148 of a possible 193 tokens/s, and the median epoch took 17.1 s:

| Cause | Seconds per epoch |
|---|---|
| Training of the deciding member | 5.4 |
| Training votes that split among collectors, because members finish epochs apart | 2.7 |
| Sketches, merge and delta. One slow group switched the overlap off in 33 to 44% of the epochs | 4.7 |
| Vote phases, the wait for a base, omissions and failed views | 4.3 |

Common collectors gave 163 tokens/s, a higher limit on the overlap 151, and both with sized tasks 174. The epoch then took 11.7 s, all
of it one cycle: block `e - 2`, sketches 9.5 s, merge 1.4 s, delta 5.6 s, votes 5.9 s, block `e`.

## What an omission and a reset cost

`benchmarks.learner_speedup` with 6 groups, 384 epochs and eras of 128 (real training, no network, one seed) gives `S` = 1.75. One more reset of
each group per 128 epochs gives 1.66. So a reset costs 5% of 128 updates per group, as much as about 13 omitted updates (calculated at 0.4% per
point). A wait of `x` task durations idles `x` updates of every group. With 16 groups, an omission is thus worth a wait of a thirtieth of a
task, and a reset nearly half of one.

## Decisions

| Change | Before | After |
|---|---|---|
| **Sketches leave during the vote phases of block `e - 2`** (256, tasks of 5 s) | Epochs of 10.7 s | 9.8 s |
| **A minority of sized groups is omitted at the planned time,** together with the groups' lateness votes (256) | Mean 16.9 s, worst 25; 1,861 tokens/s; 99.6% merged | 13.0 and 18 s; 2,105; 97.4%, one reset |
| **Only members that keep the pace send sketches** (256; 256/2) | 16%; 18% of the inputs repaired. 256/2: 15.6 s | 8%; 10%. 13.8 s |
| **Later epochs leave only what the next block needs** (512, seed 4) | Sketch stage 31 s; epochs of 21 s | 14 s; 14.1 s |
| **Two queries, and later, for a sketch that may not exist** (256) | 6.0 requests per node and epoch | 4.2; 3.3 with the previous row |
| **Repairs use open paths; two fixed collectors** (256) | 0.18 requests per node and epoch to unconnected peers | 0.01 |
| **The next era's paths open early** (256, eras of 32) | Its first three epochs did not overlap | Epochs 32 to 35: 14, 12, 11, 13 s; median 11.8 |

Killing 15% of the nodes at once (256) gave epochs of at most 19 s against a median of 13.3, 93% merged, and no overrun.

**A late group of a direct exchange sends nothing.** Voters that get its sketch derive the full block, while the leader proposes one without it.
At 64 nodes that gave two epochs of 29 s. The late group must compute the same deadline as the others, so the deadline uses the shortest
measured task, not a typical one.

**The early release waits for a lock in view 0.** A merger has one parent per group, and each sends once per epoch, so a revocation of
credit reaches none in time. Only the release rule bounds its inbound bytes. With the release at the complete delta, the sixth window of 512 nodes
held 25 kB of inbound parts, and two nodes used 82 and 86 kB.

**The task duration must be able to fall.** Groups that finish early measure the whole epoch as network time, so each late group raised the
duration for good: on 512 real processes, epochs grew from 12 to 18 s within 150. A declaration is now at most 1.15 times the vote phases plus
the link roofline, or 0.8 of the measurement if that is more. At 256 nodes, epochs were back at 11 s within 15 epochs of a reset; that
simulation has no finished control.

With all changes except that one and a slower start, 512 nodes in 16 groups (seed 4, epochs 10 to 20) took 12.9 s per epoch, at most 14, and merged
3,015 tokens/s. With all, 64 nodes (seed 2, epochs 14 to 80) took 8.7 s, at most 11, and merged 723 tokens/s. Neither span had a failed view.

## What failed

| Option | Result |
|---|---|
| A deadline of half a measured task after the previous block | A slow group stayed just inside it. The task duration followed the epoch, and the deadline the task: 12 to 19 s in 20 epochs |
| Reserves for expected downloads, on top of the budget's own | Nodes with a role in another tree never sent a later epoch's part, and refused its repairs |
| The leader leases the delta from its sources | Two new paths per slice and epoch, although voters derive the block without the leader |
| Tasks of 0.88 of the time that the network needs (256/2) | 13.2 s against 13.0, and 8% fewer tokens |
| Three slices instead of five (256) | 11.5 kB per node instead of 13.1, but the same epoch, a slower delta and fuller windows at mergers |
| Returning to the scheduled parent after a refused lease, without memory | The child adopted the same full holder in every epoch |
| Penalties for queries that precede their chunk | Nodes kept replacing healthy backups, and so opened paths |
| No parts of later epochs once a view has failed (256 in 16 groups, one failed view) | The same fullest windows and epochs |

Rejected by calculation:

- **One round for 64 groups.** A merger's inputs fit the cap only with 32 slices, of 100 bytes behind 230 bytes of headers. A member would send
  10.5 kB to 32 peers instead of 3.4 kB to 4. The second round costs 0.9 kB per node and took 4.2 s at 256 nodes.
- **The delta on the broadcast tree.** Only a quarter of the nodes relay there, so each would send about 16 kB per epoch beside the certificates.

## What remains

At 512 nodes the links are the limit: punchable nodes use 80% of their uplinks, and fast ones spend half of that on votes and the broadcast.
The schedule does not know those roles, because they change within an era. A quarter of the nodes defer some pushes.

A group that loses a pacing member is often a fifth too slow. Its smaller tasks arrive three epochs later, after the third omission has
reset it.
