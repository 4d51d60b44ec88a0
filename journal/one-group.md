# One group as the fastest setting of the stand-in

## Problem

Two groups needed 1.2 to 2.5 times as long as SparseLoCo, and the goal is half. For the longest synthetic target, half is
226 s, while one node alone, with no network, needs 236 s. No tested method gains anything from a second trainer at this
model size and link rate: a core recomputes a change sooner than a link delivers it.

The fastest mesh that keeps every promise is therefore one group. **That is replication, not parallel training.** It is a
run setting and not the default, because the stand-in exists to exercise the exchange that a large model needs.

## Changes

Simulated, 32 nodes, depth 1, median epoch in seconds. Means of two seeds.

| Change | 20 kB, 3 s task | 40 kB, 7 s task |
|---|---|---|
| Paced at one uplink (calculated) | over 10.2 | over 20.5 |
| Paced at three uplinks from the last finalization, with a predicted base | 5.9 | 9.3 |
| Paced from the end of the previous wait, so that the votes overlap it | 4.0 | 7.5 |

The pace exists for nodes that do not train: joiners, restarted members and slow machines. At three uplinks, the others can
supply a quarter of the mesh. A faster pace would shorten the first two targets, but leave newcomers behind.

A predicted base needs a batch that is known before the proposal, so the previous block's beacon draws it. With two groups,
the same change gained nothing (19.7 against 19.4 s at depth 1; 13.5 against 13.6 s at depth 2), because the proposal
arrives before the delta. It is therefore limited to one group.

Timeouts have a floor that allows for a download. P4's evidence used that floor as the epoch time, which would have been
five times too long here. The two figures are now separate.

## Two groups that take turns

If each block holds one group's sketch, a group knows its next base before its own sketch has travelled. That removes the
staleness of depth 2 and keeps P3. The learner gained 1.15 to 1.3 times in modelled time (commit `12a9217`). The model
assumed that receivers forward parts at no cost in latency. With five parts, store-and-forward takes 20% longer, which leaves
about 1.1 times (calculated). The protocol side was not built.
