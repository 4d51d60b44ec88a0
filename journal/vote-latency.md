# The way up: milestones

**M**: the product's aggregation alone on modelled links, `benchmarks/aggregation_latency.py`, 4,000 nodes, mean of three seeds. **S**: a simulated mesh of
`benchmark-4000.toml`, one seed. **R**: real processes. **C**: calculated. *Latency* runs from the vote that completes a quorum to the first certificate.

## Problem

At 4,000 nodes, each vote phase took 7 to 7.5 s of an epoch of 32 s (R). About 3 s of that was the way up (M).

The limit (C): a vote passes four uplinks. Each needs 80 ms for 160 bytes and 40 ms of propagation, which makes **0.5 s**. A bulk datagram ahead of it takes
0.66 s, so links that are busy 40% of the time add another 0.55 s. Downlinks are free, so a large fan-in costs bytes but no time, and one level fewer would gain only 0.25 s.

The rest was waiting. A range reported once it held its share of a quorum. The root then needed *every* range to reach its share, or a timer at each level to
deliver the surplus of others. A cell of 27 scatters by 9 points around the mesh's share, so the last of 150 cells reaches 67% when the mesh has 90%.

## Decision

A range reports at up to six counts within 2.75 standard deviations of its share (`overlay/report_schedule.py`). The aggregators of a set hold the same votes, so they take these
milestones in turns: the copies that existed for robustness now also give resolution, and a stopped aggregator only makes it coarser.

| M | Latency, s: before, after | Busiest node, kB |
|---|---|---|
| Votes with a standard deviation of 1 s | 2.89, 1.72 | 9.1, 6.9 |
| 2.5 s, as when they follow the delta | 4.23, 2.10 | 13.9, 7.0 |
| 20% stopped, first epoch | 10.6, 5.7 | 18.4, 8.4 |

| S | Way up, prepare + commit, s | Way down | Note |
|---|---|---|---|
| 1,500 nodes, before | 2.0 + 2.1 | 2.0 + 2.4 | |
| 1,100 nodes, after | 1.4 + 1.2 | 1.2 + 1.3 | With the [new broadcast](broadcast-trees.md) |

With 4,000 real processes and before the last step below, the way up took 2.0 to 3.0 s for prepare votes and 1.8 s for commit votes, and a whole phase 5 to 6 s (R, 30 epochs of one run).
A later run with that step, but at five times the true speed instead of three, took 2.0 to 2.8 and 2.2 s, and 11 to 12 s for both phases (R, eleven epochs). So real runs do not confirm the last step's gain.
Those times start when 68% of the running nodes have voted, a little before a quorum has. Prepare votes follow the delta, so each further percent of them takes 0.1 s.

## Each step (M, 1 s)

| Change | Latency, s | Busiest node, kB | Verdict |
|---|---|---|---|
| None | 2.89 | 9.1 | |
| Six milestones at every level | 1.95 | 9.1 | Taken |
| Also no public aggregators | 1.86 | 9.3 | Taken |
| Also above the planned rate at levels 2 to 4 | 1.61 | 9.2 | Only for the root |
| Also above it in cells, and above 1.5 times higher up | 1.45 | 9.1 | Rejected: the broadcast needs those nodes |
| The fourth row with 4, 3 and 3 milestones by level | 2.08 | 5.5 | About that after a failed view |
| The fourth row with 6, 9 and 9 | 1.54 | 13.3 | Rejected |
| The fourth row with 24, 30 and 30 | 1.72 | 39.6 | Slower: the reports queue behind each other |
| The final choice of nodes, six milestones | 1.56 | 10.3 | |
| At most 32 milestones per parent | 1.90 | 6.9 | Taken: the cap outranks 0.3 s |
| **One early milestone, and the others near the share** | 1.72 | 6.9 | Taken: a range's first report adds ten times as many signers as a later one |

Wrong guess: that the levels and their uplinks were the cost. The fastest uplinks everywhere gain 0.4 s, and the schedule 0.9 s.

## Ranges must be alike

From block 130 of 324, the prepare votes took 5 to 7 s from the quorum's vote to the first lock, against 2.5 s before, and the commit votes still 2.2 s (R, every fifth block). It was no slow aggregator: both sets
were slow for prepare votes, and the same set was fast whenever a late block made all nodes vote at once.

Milestones assume that all ranges fill together. But a range was a block of node ids, and so a cohort. When 72% of the founders had voted, 30 to 55% of the nodes that had started within 80 epochs had (R). Their ranges missed the
first milestone, and the founders' surplus waited for its timer of 5 s. Ranges are now blocks of *hashed* ids. The root permutes its mask, so certificates are unchanged.

| Share of newcomers, of which 40% are 8 s late on average (M, four seeds) | Blocks of ids: mean, worst, s | Hashed |
|---|---|---|
| None | 2.14, 2.37 | 2.28, 2.40 |
| 10% | 3.48, 4.64 | 2.38, 2.45 |
| 15% | 3.87, 4.43 | 2.46, 2.70 |
| 25% | 4.87, 7.46 | 2.45, 2.72 |

The model explains the size of the delay, but not why it began within two blocks. Newcomers that were all 1.5 s late, my first model, gave only 2.8 s.

Wrong guess: that any multiplicative hash would do. The golden ratio also positions the broadcast's relays, so each range became one of its subtrees. No model has both trees; I saw it in the code.
The new cells also exposed that a cell with over a third of the voters and four hostile aggregators could prevent all attendances. Its test had passed because a role was redrawn. Such a range is now bypassed like the root.

Not built: wider milestones, which are coarser in every epoch, and milestones learned from earlier certificates, which a hostile root could bias. Newcomers would also still have aggregated their own ranges.

## Who aggregates

Public nodes had the worst windows, since they also supply symmetric NATs and newcomers. They now aggregate only the cells that need them. Nodes above 1.3 times
the planned rate are left to the broadcast; the vote tree had taken 45% of them (C). The root sends certificates of 620 bytes, so two of each set are such nodes.

Rates and classes are only declared. If all attackers declare the preferred class, they hold 24% of the lower roles instead of 13%, or 44% of the fast roots (C).
The third root of a set therefore comes from the other class, so one declaration cannot capture a set. [The bounds on evictions](vote-tree.md#evictions) change little.

## Heartbeats

An upper aggregator received more heartbeats than votes: 6.5 against 5.2 kB of payload (S, 1,500 nodes). Each late heartbeat made all aggregators of every level report again.
A range now first reports when all its children have, and only one aggregator of its set passes on a gain of under a tenth. A standby after a miss had also doubled the
votes of a cell's aggregator for 32 epochs; in a dispensable range it now gets only the heartbeats.

Attendances of 4,000 nodes missed 2% of the registry while the windows were light, and 14% once they filled (R). The misses were single nodes, not ranges, and the old schedule had them too.
Heartbeats left at the commit certificate, when windows are fullest, and queued behind operations and parts. They now leave 0.6 phases later, with the priority of votes.
Together with [the held messages of the budget](revocable-credit.md), attendances then missed 3 to 4%, about the share of stopped nodes that await their eviction (R).

## Smaller certificates: not built

The signers take 460 of 620 bytes, which is their entropy at two thirds. With 240 bytes fewer, 68% of the nodes hold a certificate 0.7 s earlier (the broadcast's model).

| Option | Signers, bytes | Cost |
|---|---|---|
| Wait for 85% of the votes | 305 (C) | 0.4 s or more, for a gain of 0.45 s |
| Cells report only whole pairs of voters; triples | 230; 153 (C) | It needs 82%; 87% of the votes. The net gain is 0.3 s after a certificate. After a delta, those votes take 1 to 2 s longer (S) |
| The best code that drops signers, at 85% | 140 (C) | The same wait, and a search of about 800 code words per cell |
| Code each bit by the node's usual arrival time in the broadcast | 316 to 365 (the broadcast's model) | Only commit votes follow that order. It gains 0.35 s, and a verifier needs the broadcast's tree |
| Against the previous certificate | 443 (S, [earlier](lean-overlay.md)) | |

Every code that is small needs nearly all votes, and the last of them cost as much time as the bytes save. The best case is 0.6 s of a cycle of about 8 s.

## What remains

[A later entry](vote-hops.md) measures each hop. Of 1.7 s (M), 0.5 s are transmission and propagation, 0.55 s bulk datagrams (C), and the rest the distance between milestones. Finer ones cost the upper aggregators 3 kB per 0.3 s.

Voters wait 6% of their time for the block (R). Failed views are most of it: in 57 of 60 first views, the vote followed the applied delta within 0.3 s. The others [had a late block](failed-views.md#bounded-delays).
