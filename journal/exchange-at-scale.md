# The exchange of 4,000 nodes

*Real* figures are from runs of `benchmark-4000.toml`. *Alone* means simulated with `benchmarks/exchange_latency.py`: the product's exchange and
budget, with modelled links, roles and vote phases, and 1,300 to 4,000 nodes in 32 to 64 groups. Each is one run of about ten epochs, and repeats differ by
up to 2 s an epoch. *Whole* means the full simulator. Other mechanisms changed between the real runs.

[merge-latency.md](merge-latency.md) continues this entry.

## Problem

A real epoch took 32 s, of which voters waited 16 for the delta. Sketches were attested 60 s before their block, and the second merge still followed
the parent's finalization. Every stage waited for a new traffic window, so the pipeline ran in sequence.

## Limit

| Bound, calculated for 6 kB | Seconds per epoch |
|---|---|
| The mean uplink, for 9.2 kB of parts and votes | 4.7 |
| The same with all other traffic, 19 kB (real) | 9.7 |
| Half the latency on idle links: sketches 3 s, partial averages 2, the delta 8, three attestations 3 | 8 |
| The two vote phases (real) | 12 |

A task starts at the prepare vote three epochs earlier. So `3 E = T + X`, where `X` lasts from the task's end to the quorum's delta, and tasks that fill
the epoch make `E = X / 2`.

## Decisions

| Change | Before | After |
|---|---|---|
| **A window pays for its usual uploads, whatever their epochs,** and starts one epoch's sketches. Pushes leave in their scheduled order | 27 s (alone) | 15 to 17.6 s |
| **Public nodes count with 0.56 of their rate,** not 0.28 | 17.6 s (alone) | 15.3 s, measured with 0.67 |
| **Each node has a budget for sent plus received parts, and a third of the mergers are reserves** | Mean 18 kB, most about 35; fast nodes up to 34 (calculated) | 14, 27 and 18 kB. Alone, the 99th percentile of the windows fell by about 5 kB, and epochs took 1.4 s longer |
| **A run starts with open paths and overlapping epochs** | Five serial epochs, and in real runs the overlap never came | With the previous row and changes to operations: real epochs of 21 s instead of 23 to 34 and rising |
| **Inputs of two rounds are repaired sooner, and short repairs precede pushes** | First merges after 14 s, the last after 25 (alone) | 11 and 19 to 20 s; the epoch gained under 1 s |
| **The latest attestation's collector keeps the votes** | At 64 nodes, attestations after a rotation were up to 20 s late (whole) | Not measured alone |
| **Children leave upper aggregators and departed parents** for a drawn earlier node | | Not measured alone. Those aggregators overran with 12 to 17 kB of uploads |
| **A lease is repeated after a repair from its parent** | [A lost lease](bugs/lost-lease.md) cost 16 repairs | One |

**Deferring a push saves no byte.** In a steady state the next window pays for it, so each window is as full as before, also when a view fails. Only a
change of phase adds bytes. The old rule deferred 11% of the pushes at 320 nodes, from windows of only 33 kB, and a merge waits for the last of nine inputs.

**Fast nodes lack bytes, not time.** The greedy schedule gave them 18 kB of uploads, and the broadcast also chose them as relays. With a merge's inputs,
their real windows were full from the third task on, and they dropped votes and certificates.

**The schedule guesses the roles from the links.** The trees of consensus change in every epoch, and one other weight changes most edges of a greedy
tree. A snapshot of the roles in the era would put the broadcast's floating-point logarithms under the state root. The roles follow speed classes, so the guess is
mostly right.

**A reserve joins on evidence in the chain,** not on a timeout. Slow stages are common, and each false alarm would fetch nine inputs and adopt parents.

## What failed

| Option | Result |
|---|---|
| A quota of 1.1 times a node's own leases | The earliest sketches used it up, and the delta waited. The pipeline needed more epochs to fill |
| Early uploads within a node's budget | 18.1 s against 15.2 (alone). A change of phase needs up to twice the budget |
| Only the first mergers as sources of the result | Equal in four epochs, and 1 s shorter in a fifth. Too few public sources were left for symmetric NATs |
| Partial averages three blocks ahead, or after the lock (`4b25f619`) | No gain alone. Real mergers received 22 kB in one window, and epochs alternated between 19 and 24 s |
| No loss at all, as a bound on acknowledgements per hop | 14.5 s against 15.1. Not built |
| Subtracting a role's bytes from each rate | 14.9 s against 15.4, and 16.5 against 17.1. The limits on children bind first |
| Children leave slow relays of operations | 16.9 s against 17.1 |
| Sketches at the delta's priority, or above it | The first merges gain up to 3 s, and later stages lose them |
| Replacing a parent after four misses, or never (64 nodes) | 9.2 and 9.9 s against 8.7 |
| 1.9 thresholds of mergers instead of 1.55 | 16.5 s against 17.1, for 0.5 kB more per node |

Cut-through was not built: these parts are one or two datagrams. Attestations take 1 to 2.5 s of 44, so they were left alone.

## What remains

`X` is 44 s (real): 22 s until the last first merge, 8 until the second is attested, and 14 for the delta. Alone, 70% of a merge's inputs arrive within 4 s, and a
sixth take over 10. Their parents relay operations, which go first, on uplinks that are 75 to 90% busy. With 2.5 kB of operations an epoch instead of 4.5, `X` fell from
41 to 34 s, more than with any option above.

A merger whose window does not advance receives two epochs of pushes, since each of its eleven parents needs a revocation of its own. Five of the seven overruns
in 133 real epochs were at mergers. The next run had none in 132 epochs. In both, the second era's first epochs took 44 to 50 s; [one cause](bugs/leases-of-another-era.md) is fixed.

In that later run, half of the nodes had the delta 14.5 s after the median attestation of a slice, and 10 s after the 90th percentile. A quarter of the members
stopped training within an era, since the slowest 30% need 18 s or more for a task. That costs receipts but no tokens, because a group's members share one task.
