# A lean overlay that keeps the cap by construction

**S**: simulated with release 0.3.0, one seed. **M1**: the first model, of one window. **M**: `experiments/overlay/model`, which is not
the product. **C**: calculated. Unless noted: 4,000 nodes on the stand-in, 400 attackers, 2.5% stopped, a cap of 81.4 kB.

## Problem

No benchmark of the main job had kept the cap. At 4,000 nodes and 3 kB, an epoch took 44 s, the median node used 38% of the cap, and one
failed view gave 236 overruns (S). A healthy leader used 100 kB: 32 for paths and 26 for submissions. Three rules sent many nodes to
[one peer](bugs/hot-spots.md). With those patched, 8 kB still gave 542 overruns in three epochs, and then no block. Of 145 windows that
ended 20 s after the mesh's, 126 exceeded the cap. So the causes are unbounded fan-in, new paths, failed views and lag, not message sizes.

## What the product took

The [model](../experiments/overlay/README.md) needs 23 to 26 s per epoch at 6 kB, and 18.5 s at 4 kB. An era change and several faults finalize only by
exceeding the cap. The product follows it in part; the linked entries have the product's own measurements.

| In the model | In the product | Reason for the difference |
|---|---|---|
| One table of bytes by role, which the planner sums | [Adopted](exchange-planning.md), with a bound for the mean node and no edge allowances | Credit is not per edge |
| Cumulative byte credit per edge | [Revocable credit per account](revocable-credit.md), on one counter. The cap is thus not kept by construction | First-contact allowances would cost an aggregator 38 kB (C), and one-way edges a grant per epoch |
| A vote tree with punchable aggregators and standbys | [Adopted](vote-tree.md), with two alternating sets. Public nodes still aggregate in small meshes, long epochs and later rounds | One set carried all failed views, and a stall closes punched paths |
| All edges are drawn per era | Vote and broadcast edges follow keys that change one account at a time. Only the exchange follows the era, which is [announced](scheduled-draws.md) | The model's era change broke the cap |
| A late commit vote is the heartbeat | Heartbeats keep their own signature, on the tree's edges | The rollback check would take such a vote as proof of a restored disk |
| Progress reports | Not built | The model gained nothing from them with 15% stopped |
| Two leaders before the default block | Three | Two would lose the delta of 1.6% of the blocks instead of 0.2% (C) |
| Single operations, which a block names in 6 bytes | [Adopted](one-broadcast.md) | |
| A mesh of announcements, which also carries the delta | The tree of subscriptions; the delta keeps the exchange's trees | Announcements need three messages per hop, and the delta would cost each relay 24 to 36 kB (C) |
| Input edges with credit, two epochs ahead | The exchange keeps its leases and repairs, [on open paths and with earlier sketches](exchange-overlap.md) | Credit is not per edge |
| A template leaves after the parent's commit certificate | After the parent's lock, as in 0.3.0 | [The beacon permits that](frozen-draws.md) |

## Results (M)

New seeds, 6 kB, and faults in epoch 4 of 6 or 7. The leaders are honest unless noted. Seeds 101 and 102 ran before the last fix, the
one to a peer's first datagram below. The count of overruns grants no allowance for pauses. Each cell is one short run.

| Scenario | Seeds | Epochs from the fault on, s | Worst window, kB | Overruns | Merged |
|---|---|---|---|---|---|
| Healthy | 201; 202; 101; 102 | Means of 25.9; 22.8; 23.9; 25.1 | 70; 69; 72; 70 | 0 | All |
| 15% stopped | 201; 101; 102 | 41 to 43; 31 to 36; 38 to 43 | 72 | 0 | All |
| The same, attackers grant but drop | 202; 101 | 33 to 41; 39 to 56 | 73; 74 | 0 | All; 96% or more |
| Attackers also drain credit, 2.5% stopped | 101 | 34 to 53 | 76 | 0 | 95% or more |
| 15% restart, 3% loss | 101 | 40 to 59 | 76 | 0 | All |
| Two equivocating leaders | 201; 202 | 46; 42, then 26 to 30 | 79; 73 | 0 | All but the default block |
| **20% stopped** | 201; 101; 102 | 165; 138; 159, then 30 to 54 | 137; 132; 137 | 1,711; 1,956; 1,857 | All |
| **Both views lock, neither commits** | 201; 101 | 178; 163, then about 21 | 164; 142 | 2,821; 2,849 | All |
| **Era change,** paths opened over 8 epochs | 201 | 28 to 38 while paths open, then 214; stopped before the era began | 203 | 3,355 | All |
| **Healthy, 8 kB** | 101; 102 | 57 to 177 | 128; 162 | 4,468; 4,941 | All; one block 60% |
| Bare quorum, one epoch without tasks | 202; 101 | 315; 405 | 304; 340 | 2,494; 2,589 | |
| Bare quorum of 16, one public node | 201; 202 | 133 to 180; 51 to 153 | 105; 80 | 4; 0 | 0 to 67%; all |
| The same with 64 nodes | 201; 202 | 278 to 321; 324 to 369 | 319; 331 | 42; 37 | One block none; one half |

Every window kept the cap per renewal. But P5 renews only without a quorum, so **the bold rows and the bare quorums break it.**

- **The era change is the model's largest gap.** Seed 101 reached the new era, with epochs of up to 329 s. Paths cost 4.4 kB per window, and the
  epochs lengthen until the windows are full. At 512 nodes it works (seed 1: worst epoch 19 s, 72 kB). Not tried: 32 epochs of opening, keeping
  the outer neighbors and the upper trees across eras, and a smaller payload meanwhile.
- With 20% stopped at once, and after two locks, the epoch ends only after the first renewal. On the tuning seed, draining attackers
  with two equivocating leaders also needed one. Later epochs' data has by then taken all but the reserve.
- The table admits 8.9 kB, but it guarantees only half of the uploads and of the catch-up. So a planner also needs a bound for the mean node.
- Up to 13 running nodes ended more than two epochs behind.

## The period

The mean of epochs 4 to 7, with tasks of 15 s. Each row changes one thing, on seed 101; seeds differ by up to 3 s, so smaller differences
may be noise. The roofline is the time that the mean uplink needs for the bytes sent.

| Change | Period, s | Roofline, s |
|---|---|---|
| None: the exchange runs two epochs ahead | 23.9 | 13.2 |
| One epoch ahead; three | 38.0; 25.3 | 13.8 |
| **4 kB** (seed 201: 18.6); it also serves 236 B/s to newcomers | **18.5** | 11.2 |
| 4 kB without churn or newcomers | 15.9 | 7.2 |
| Operations of 40 B/s | 21.9 | 12.4 |
| No newcomers | 22.8 | 11.1 |
| Waiting for sources that were silent before | 26.8 | 13.6 |
| No pushed certificates | 24.4 | 13.4 |
| A whole proposal, not a pushed template | 23.2 | 13.0 |
| No pause in bulk data after an announcement | 22.3 | 13.0 |
| Bulk datagrams of 620 bytes | 31.2 | 14.2 |

On seed 201 (25.9 s), operations of 40 B/s gave 21.5 s, a whole proposal 23.7 s, and no newcomers 25.5 s. Without newcomers, 8 kB still
exceeded the cap.

So the pushes and the pause gain nothing measurable at 6 kB. With 15% stopped, progress reports gained nothing either
(31.9 s without, 34.2 with), and all escalation 4.6 s. A bare quorum does not finalize without escalation.

Consensus alone takes 17 s: 3 to 4 until the leader holds the parent's certificate, 3 for its template, and 4 for the prepare certificate,
besides two aggregations of 3 to 4. At 6 kB the delta is later than that. It is attested about 11 s before its epoch starts, but spreads
only once the relays have new windows. Hostile and stopped leaders are not in these periods; each costs a timeout of 16 s.

## Churn and newcomers

- Operations of 80 B/s, and 20 B/s of receipts, fit a body of 2,900 bytes while epochs last under 25 s. That allows 240 bytes per replaced
  node, for its `Join` or `Presence` and the departure. Epochs of 40 s need 150 bytes (C). The 900 bytes for everything else allow
  one `FalseResult` per block; those averaged 1,305 bytes per block (S).
- Nodes served newcomers about 160 of the 215 B/s, and far less after faults. For 600 newcomers an hour, that is 3.4 MB each, against
  4.6 MB in 0.3.0 (C). Removing the state's 0.5 MB of derivable assignments is not enough: the snapshot must lose 0.7 MB too. With 4 kB, or at 512 nodes, over 210 B/s fit.

## Evictions (C)

Per node and starting epoch, with 10% hostile; `python -m experiments.overlay.eviction`. The bound of 0.3.0 is about 1e-7.

| Hostile share of the node's possible peers | Standbys only | With `Presence` | With witnesses, in long epochs |
|---|---|---|---|
| 13% (punchable) | 7.5e-12 | 1.6e-12 | 2.3e-8 |
| 44% (behind a symmetric NAT, all attackers public) | 5.3e-5 | 1.7e-8 | **5.8e-5** |

Fixed neighbors make the last cell too large. Before a witness reports, the suspect must have tried drawn neighbors of its own, or
contacted the witnesses. The bound assumes that attackers cannot choose the era's seed, and that honest peers run. In the model, running nodes
missed up to 6 attendances in a row in runs of 7 epochs, and 7 in an era change. **These runs are too short to exclude 12.**

## Options on the overlay of 0.3.0

Gains delete bytes from 24,353 windows, of which 250 exceed the cap (C). Experiments have 256 nodes, where the median public node has 24.1 kB (S).

| Change | Mean gain, kB | Overruns left | Experiment or verdict |
|---|---|---|---|
| No new paths | 4.5 | 46 | Taken |
| One vote phase | 2.7 | 87 | 20.7 kB. Rejected: unsafe as tried |
| No vote retries | 0.6 | 127 | Bounded by credit |
| Half-size operations | 4.7 | 143 | Later |
| Body received once, not 1.7 times | 3.8 | 162 | Taken |
| No keepalives | 1.9 | 178 | At 100 s: 102 to 87 kB, and 96 to 93 |
| No queries | 2.6 | 184 | One per round: 23.5 kB |
| Base confirmations on votes | 0.5 | 226 | Small |
| Heartbeats on votes | 0.4 | 230 | Taken by the model only; none at all gives 21.4 kB |
| Attestations and claims on votes | 0.1 | 244 | Rejected |
| Delta-coded bitmaps | 0.1 | 247 | Rejected: 462 bytes, conditional entropy 443 |
| Punchable aggregators | | | 22.1 kB; taken |
| Fan-in 16 at public nodes | | | 27.6 kB; rejected |
| Free credit | | | Two seeds fell to 67 and 85 kB, and two stalled |
| Chained votes | | | A failed view puts two epochs in one window: 79 kB at the median public node |
| Rotation to unconnected aggregators | | | The paths cost more than the submissions |

## Options in the first model (M1)

It had 8 kB, open edges, and no locks, churn, catch-up or overlap. Healthy windows had 44 kB (worst 61); two equivocating leaders 53 (69).
Seconds until a quorum held the commit certificate, for two seeds:

| Stopped | 0% | 10% | 15% | 20% |
|---|---|---|---|---|
| Fixed tree | 36/39 | 51/50 | None/54 | None |
| Standbys, or relay by neighbors, alone | | | None/54, none/53 | None |
| Reports at the quorum's share, alone | 28/27 | 34/35 | 39/37 | None |
| Those, retransmission and standbys | 27/28 | 32/29 | 35/32 | 41/38 |
| Those, retransmission and relay | 27/26 | 31/30 | 36/33 | 41/none |
| All four | 26/27 | 32/30 | 36/33 | 42/39 |

From 39.2 s, each change alone gave: quota reports 28.5, one level fewer 34.0, a push tree 35.0, fast uplinks first 35.5, and no bulk uploads by
aggregators 38.6. Together they gave 24.5 s, but no quorum with 15% stopped.

What failed there: a bare quorum stopped at 2,664 of 2,667 votes, even with renewals (133 kB). The delta was incomplete in five of six seeds
with 20% stopped. Attackers that grant but drop votes stalled one of two. Aggregators from merging groups lost a slice, and pushes that ignored
the reserve stalled failed views. Its inferred period of 16 to 18 s was too low.

## What failed in the second model (M, tuning seed 1)

| Design | Result | Replacement |
|---|---|---|
| Pool limits in percent by class | Later epochs took the inputs' bytes, and retries those of the votes. Epochs of 211 and 378 s at 512 nodes | Urgencies, and a reserve that only consensus may empty |
| Every overdue voter adds a standby | 13,000 to 20,000 contacts emptied all windows; no commit in 130 s, without any fault | Progress reports; the top of the tree escalates first |
| Fan-in 8 above the groups | One slow phase, or a few draining children, emptied the roots | Fan-in 4, and later reports to two parents |
| One ceiling per edge | Hostile children claimed urgency and took the reserve | Each edge has its own share of it |
| Guarantees for a role's largest degree and load | About 9 kB per node were never used (C) | One duty per edge and part |
| Keeping each child's largest aggregate | A bare quorum stopped at 2,666 of 2,667: the aggregates overlapped | Remainders |
| A view's timer ignores its progress | It ended views that had just been repaired | Extensions after a lock or a progress report |
| The same reserve in a renewal | The only public node could never serve | Repairs may use it |
| A dropped status stayed marked as queued | That edge was dead for good | The queue reports drops |
| Resetting the counters at a peer's first datagram | After an expiry, the ends disagreed, and the idle tree of later views had no credit. Two equivocating leaders cost 143 and 159 s, and over 2,000 overruns (seeds 101, 102) | A receiver adopts any larger counter |
| Datagrams of 620 bytes, with shorter tasks and fewer operations | 23.9 s against 24.1 | 1,280 bytes |

Wrong guesses: that links would bound the period, and that the first model's 8 kB would survive overlap. The cap bounds both. A reserve for
failed views, slack and unused credit leave a mean node about 50 kB, and the fast nodes that should relay run out first.

## Overruns that no design avoids (C)

- One datagram of 204 bytes from each of 400 attackers fills a public node's cap.
- A vote costs at least 76 bytes, and nothing bounds the rounds under asynchrony.
- A node behind NAT pays 28 bytes per edge and mapping timeout, however long it waits.
- Churn costs each node 330 bytes a second. Beside 8 kB, mean epochs above 200 s cannot keep both the cap and the registry.
