# Views that honest nodes fail

**S**: simulated with `benchmark-4000.toml`, one seed. **R**: real processes. **C**: calculated.

## Problem

One epoch that locked a block and still reached view 2 caused 18 of 31 overruns in 900 epochs of 512 nodes (R). With 30% churn, about 2% of the leaders have stopped (C), so
their cost is the 99th percentile of the epoch time.

A trace of a silent leader among 1,500 nodes showed how that happens (S). The epoch took 22 s from the quorum's delta to its block, where a healthy one needs 6.
Each view timer starts with the node's own delta, and those were 10 s apart. The leader of view 1 was late, so 80% of the nodes were in view 2 before its proposal arrived.
Only a late third leader saved the view. Whenever a proposal reaches nodes between their vote and its lock, they vote again, and can then no longer commit that lock.

## Changes

| Cause | Change |
|---|---|
| A missing template was awaited for the spread and a phase, although its leader needs no whole delta | The longer of the two. One phase alone failed about 1 in 100 honest views of 24 nodes, whose leader saw the first part late (S) |
| View 1 was as short as view 0, although two leaders' timers differ and its body has not travelled | One more phase |
| The spread was measured as 3 s, its floor, while the first voter was 9 s early | At least 1.5 phases, which grow with the mesh |
| A node with the template but not all parts left view 0 long before those that had voted | It waits as long as they do |
| A template that is late by less than a phase gets a quorum, and then its voters follow the next proposal | After any vote, later views wait 1.5 phases. Both messages take the same tree, so most nodes see them in the same order |
| A leader's second block ended its view at once, while the first one got a quorum. One of 127 epochs of 64 nodes thus locked and reached view 2 (S) | The same wait. At first it had exempted such views |
| The next leader signed its template only with its own commit vote, so one that had the lock but not the delta was seconds late | It signs when either certificate arrives. The lock was always the condition |
| A template that was signed during the sync of its parent block was never sent | It waits for the new tip |
| A slow commit phase made the next leader propose the lock again, for two more phases of bytes | Twelve phases instead of five, unless a later view has a proposal. Without one, no honest node has left the lock's view |
| Faster phases shortened every timer | A view with a block lasts 4.5 phases instead of 3.5 |

With a silent leader among 1,100 nodes, and a wait of one phase, the block followed the quorum's delta after 7.9 s, against 3.3 to 4.6 s in healthy epochs. That leader caused no vote (S). The faster phases account for
a part of that gain. The changes of the timers were not measured singly on a mesh; most have a scripted test in `tests/consensus/`.

| Whole runs | Failed views | Median, 99th percentile, s |
|---|---|---|
| 64 nodes, 127 epochs, two seeds (S) | 3 epochs; 5 | 10.6, 17; 10.9, 19 |
| 24 nodes, 287 epochs (S) | 7 | 10.5, 27. Slow epochs for a node that lagged, and omitted groups, caused the tail |
| 4,000 nodes, 43 epochs (R) | 3, each ending in view 1 without an overrun | 21; the one that we read took 31 |
| 4,000 nodes, 132 epochs, all but the last rule below (R) | The three in the sampled half ended in view 1. No overrun | 18 to 26 by period; those three took 31 to 35 |

In the simulated ones, the first leader was hostile or no node got a template from it. The first three rows precede the wait after a second block and the two changes of templates.

With an equivocating first leader in each of 24 epochs of 200 nodes (S, two seeds; a tenth of the later leaders equivocate too):

| Rule | Epochs that reached view 2 or 3 | Worst window, caps |
|---|---|---|
| No wait for the lock | 6 | 0.98; 1.01 |
| A wait of 1.5 phases | 4 | 0.82; 1.11 |
| That wait lasts at least one planned transfer of a delta, and view 1 at least 1.5 and two phases | 3 | 0.87; 0.78 |
| Aggregators also drop the prepare votes of a view with two blocks | 2, both without a usable second proposal | 0.84; 0.92 |

The last rule followed an epoch of 82 s with 61 overruns among 1,100 nodes (S). Its lock came 10 s after two proposals, and 38% of the nodes had voted in view 1 by then. A node that has not voted
awaits no lock, so a lock with a bare quorum cannot be committed. Dropping votes is as safe as losing them. That run was not repeated, and **a hostile root can still complete such a lock.**

Wrong guess: that phases and the measured spread suffice as units. Together they gave view 1 only 5.6 s there, while the nodes' deltas were 9 s apart, so an honest second leader proposed after the third.

**Safety.** A change of the views only delays or hastens a timer of `Pacemaker`, which selects among the votes that `Voter` permits. No node proposes a block or votes before the parent's commit certificate, and a template still needs a certificate on its parent.
Continued commit votes repeat a signature that the log already holds.

**Cost.** A hostile leader that times its template against the next proposal splits the votes for 1.5 phases. One that sends a template and withholds the proposal for an incomplete delta
costs 4.5 phases instead of one. If a lock's commit can never form, the longer wait is lost: with the first commit certificate and the next lock dropped at 400 nodes,
twelve phases gave an epoch of 53 s and a worst window of 78 kB, and five gave 44 s and 77 kB (S). In favor of twelve, a commit phase of 4,000 nodes with full windows took 37 s and still succeeded (R).

## Rejected without a measurement

- **A template for view 1.** A stopped leader would cost nothing, since its template is missing long before the delta arrives. But the second leader would reveal its beacon value earlier than today.
- **The next leader proposes the block that it voted for.** A late lock would then not conflict with it. But that leader could choose between two beacon values that it knows.
- **Leaders without missed heartbeats.** It saves 5 s in under 1% of the epochs, and attackers can cause misses.
- **Never leaving a locked view.** The way out is then a timeout certificate, which costs one phase more than a repeated proposal.

## Bounded delays

[One epoch of 83 s](bugs/split-first-view.md) made a run of 4,000 nodes invalid. Its kind: **honest nodes hold different blocks, none can get a quorum, and each waits as long as
for one slow block.** A node cannot see the others' votes, but it soon holds both blocks, and that now shortens its timer. At 4,000 nodes a phase is 6.3 s and the spread 8.6 s (R).

| A node holds | Its view lasted (C) | Now |
|---|---|---|
| The template's block, and a proposal that omits a part | 41 s; 73 s with over 17% newcomers | 12.6 s. Aggregators drop the votes after 7.9 s, so that no lock races the next proposal |
| A block, and the next view's proposal | The same | 18 s |
| A lock, and a later proposal of another block | 31 s, and up to 22 s in the later view | 16 s for both |
| Nothing, after a silent leader | 22 s | 16 s. The second phase was for a leader that awaits a lock |

With merges, a first leader that lacks a part also waits for one more spread. The third leader no longer omits the delta after an equivocation, which says nothing about that delta.

`benchmarks/failed_views.py` injects each fault. The cells are the seconds from the quorum's delta to the block, which takes about 5 s without a fault (S, one epoch each). Each of the first four rows involves another change.

| Fault | Before, 260 nodes | After, 260 nodes | After, 600 nodes |
|---|---|---|---|
| A part arrives just after the deadline | 19.6, view 1 | 5.0, view 0 | |
| It splits the votes although the leader has waited | 20.4 | 13.3, with that wait | 24.6, with a withholding second leader |
| The lock races the next proposal: from those two to the block | 16.2 | 10.5 | |
| The template races the next proposal (130 nodes, four epochs) | 11.0 to 12.6 | 10.1 to 11.9 | |
| `censor`, `evict_honest`, `forge`, `copy_update` | | | 4.3 to 5.5, view 0 |
| `withhold` or a stopped leader | 7.2 | 7.9 | |
| `equivocate` | 9.8 | 10.4 | Twice: 16.9. After a silent leader: 12.0 |
| Two silent leaders; three | 19.4; 32.7 | 19.6; 34.2, without the shorter view | Three: 32.8 |
| The roots drop the prepare votes | 5.0 | 5.6; 9.5 on another build | |

The run with the first three faults had two windows above the cap before, the worst of 88.8 kB, and 73.1 kB at most afterwards. The run of 600 nodes had 77.2 kB at most, with the other changes to the cap.
Small meshes understate the gains, since their phases are short. **With 4,000 nodes, one, two and three silent leaders give epochs of about 35, 51 and 69 s** (C; the first is also R). 5.7% of the first views failed (R), so a run of 780 epochs has three in a
row with a probability of 13%.

**Cost.** A hostile second leader that proposes early ends a first view that needs over 18 s, and takes its block. A missing merge costs one more spread. In 1.5% of the epochs with a silent first leader, the
second one gets its delta so much later than the third that their proposals race (C, from the real times of 63 epochs); it was under 0.1%.

| Rejected | Why |
|---|---|
| Starting the timer of a missing template before the node's own delta, [later built for two rounds](overdue-templates.md) | It saves up to 8.6 s in 4% of the epochs. But 5% of the blocks arrive up to 5 s after the median delta (R), and half of that saving would make a third of them race the next proposal (C). Two of 55 simulated templates were that late, because their leaders signed them only with the first parts |
| Signing a template by a timer, which would remove those cases | It reveals a beacon value earlier than today |
| Treating a split as an equivocation, at once | It fails the views that one block would have won, as when only the leader lacks a part |
| The leader asks the collectors whether the merge is attested | A new message, and the race remains for an attestation that follows the reply |
| Evidence that a third have voted in a later view | Ranges report only their best digest. The later proposal is nearly as good, and free |

## Escalation

A late certificate made each voter send its status to two drawn public nodes, over new paths, and each cell whose aggregators had full windows send all its voters to two more. In a large
mesh most delays affect everybody, and a lost cell is under 1% of the votes. So a range with under a tenth of the voters is *dispensable* while 85% of the nodes are present. Before the first
timeout certificate, its voters fail over only to the other set, escalate after six overdue times instead of 2.5, and first ask their own aggregators for lost messages.
Meshes of up to about 300 nodes have no such ranges besides those of symmetric NATs.

In a stuck phase of 1,100 nodes, the roots alone exceeded the cap, with 10 kB of retries (S): while votes trickle in, a range always holds a few more than its parents have acknowledged. The first six
retries now leave a gain of under a fifth to the next report. A root of 1,000 nodes then gets 8 retries in 30 s instead of 53 (aggregation alone).

Liveness held with 20% of 500 nodes stopped at once. Epochs without tasks, which take 7 s, stayed in view 0 unless their leader had stopped (S):

| Attackers, a tenth | First epoch, s | The next three |
|---|---|---|
| Those of the benchmark; two seeds | 13; 11 | 8 to 16 |
| Public; they hoard roles, acknowledge and drop | 27 | 14 to 18 |
| The same behind NAT, with false fast uplinks | 45 | 25 to 28, and 14 to 16 before the stop |

**Not bounded:** from view 4 on, every cell still sends its voters to two or three drawn public nodes, and a node with two misses sends its heartbeat to two. Each range has other relays, so one gets about 36 voters per view.

## A bare quorum

With 48 nodes, exactly a quorum and one public node, 4 of 12 seeds had an epoch of over 700 s (S). In one, all commit votes of view 3 had been cast, but the timeout certificate of that round arrived first, and the next
vote abandoned their aggregation. In others, voters got certificates 50 to 100 s late: they repeat nothing to aggregators that have acknowledged them, and their broadcast sources were down.

After a timeout certificate, the commit votes for the lock now continue. An aggregator that has signed a timeout sends its status to the children that it has acknowledged once it holds the certificate.
Those four seeds then finalized, as did three others. **Their epochs still take 22 to 490 s,** because the public node's window carries all lookups and the reports of its cell.

What failed: the root's children added a running public node as their first standby. One seed became faster, and another stalled.
