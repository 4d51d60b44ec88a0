# A silent or equivocating first leader

**R**: 4,000 real processes. **S**: `benchmarks/failed_views.py` on `benchmark-4000.toml` with 400 nodes and `mesh.max_fan_in=4`, which gives two rounds of merges. **C**: calculated.
This continues [the failed views](failed-views.md).

## Problem

The first view failed in 6 of 117 blocks (R), so its cost is the 99th percentile of the epochs. After a silent leader, every node waited a whole spread after its own delta, 9.8 s, and the second leader's proposal took 4.6 s more (R).

That wait was for a leader that signs its template only with the first parts. But with two rounds of merges, the sketches leave more than an epoch earlier. In 32 of 34 epochs with a template, it had reached most nodes
when the parent became final, and in the others within 2 s (R). Its absence is thus known long before the delta. The limit is one broadcast of a proposal, less whatever overlaps the delta's tail.

## Decision

With two rounds of merges:

1. A leader that has seen no result signs its template at the parent's block. The others sign at the parent's lock, as before.
2. The template is overdue half a phase after that block at the second leader, and after 1.25 phases at the others, which the proposal takes longer to reach. View 0 ends then, but not before the node's own delta.
3. A proposal in place of the template gets votes only if the delta is incomplete. It is still relayed, so two of them ban their leader.

The third rule follows from the second. The test bed's attackers that rewrite messages sign no template and propose after their delta, which is now when the second leader proposes. Their votes would split.

| First leader (S); seconds from the quorum's delta to the block, about 5.2 without a fault | Before | After |
|---|---|---|
| Silent, six epochs | 8.6 to 10.7 | 5.5 to 7.3 |
| Two proposals, five epochs | 8.1 to 13.8 | 4.7 to 7.9 |
| One valid proposal and no template, two epochs | 5.8, 6.0 in view 0 | 7.2, 7.7 in view 1 |

Except for four silent leaders, the columns compare commits between which the exchange changed too. The mean epoch of those meshes did not move, since their exchange bounds it.

Among 4,000 nodes, the second leader then proposed within 2.0 s of the median delta, instead of 10.2 s after it (R). Five of 23 blocks had a hostile first leader. They took 14.7 to 22.9 s beside a median of 14.9 s,
the longest with a hostile second leader too, and no honest leader lost its view. The second leader's proposal took 2.6 to 5.3 s, against 2.0 s for a first leader's, so it now also opens paths to the broadcast's roots. That last step is not measured.
An epoch with two silent leaders took 45 s on machines that were short of cores (R), and about 0.4% have two (C).

**Safety.** The rules only end a view earlier, or withhold a vote. No beacon value appears before the parent's lock, and none earlier than before unless the parent is final.

**Cost.** The last row adds 1.7% to the benchmark's failed views. So does an honest leader that finalizes the parent more than half a phase late and has not signed by then.
An attacker that publishes a second template while the votes travel still costs 1.5 phases and a proposal.

## Proposals for newcomers

With over 8% newcomers, the first leader also broadcast a proposal in every epoch, with a second copy of the outline, to make them request the delta. They now lease it like other nodes, so it proposes only once the lock is overdue.
That saves about 0.7 kB a node in such epochs (C). The first 120 blocks of the benchmark never had so many newcomers (R), so no run has measured it; I had expected it in most epochs.

## Not built

| Option | Why |
|---|---|
| Every leader signs at the parent's lock | It would save 1 to 3 s in a tenth of the epochs with an early delta, but reveal more beacon values before the parent is final |
| The voters use the second leader's timer | A node that enters view 1 defers its uploads, and a template signed at the parent's block needs 0.6 phases to reach 90% (R) |
| The next leader also leaves a view with a block one phase early | Among ten nodes, a healthy lock already takes over a spread and a phase (S) |
| The same timer with one round or none | The last task can end after the parent's block, and a body that is selected earlier lacks its operations |
