# Sketches leave before the lock

*Real* figures are from runs of 4,000 processes. *Alone* means simulated with `benchmarks/exchange_latency.py`: 1,125 nodes in 36 groups, forced into four rows of nine with the part sizes of 4,000 nodes.
Vote phases took 5 s, tasks 12 s, and 6% of the nodes had crashed. *Whole* means the full simulator. Each figure is one run.

## Problem

Sketches three blocks ahead [waited for the lock of view 0](recovery-from-empty-blocks.md#sketches-three-blocks-ahead-wait-for-the-lock), to keep the cap in failed views. They were attested 3.4 s after
their base's block and left at 11 s (real). That put both merges, the delta and three vote phases into a cycle of two epochs, and real epochs alternated between 16 and 26 s.

## Decision

Sketches leave once they are attested, unless the exchange is [too heavy](#what-it-costs-in-failed-views). The earlier rules remain: a window starts a second epoch's sketches only after its lock, and releases follow each other by 0.7 epochs.
First merges now end before the next block. So mergers repeat their votes three blocks ahead, and partial averages leave at that lock instead of at the block.

| Rule | Mean epoch (alone) | Sketch's attestation to the last slice's |
|---|---|---|
| Wait for the lock, epochs 17 to 22 | 15.3 s | 21.9 s |
| The decision, the same epochs | 13.5 s | 16.5 s |
| The limit: no rule at all, epochs 13 to 18 | 12.8 s | 16.3 s |

The real alternation ended, with this and other changes. The pacing and the second rule cost little in a steady state, and [recovery needs them](recovery-from-empty-blocks.md#what-the-relapse-was).
After a restart of 240 nodes (whole, seeds 31 and 32), blocks 11 to 19 took 15 to 37 s without an overrun, as before.

## What it costs in failed views

A healthy window carries one epoch's sketches either way. A failed one now carries them too: 5 kB more on average, and 10 kB at a first merger (calculated).

The cells are the fullest window in kB, with the overruns of the cap of 81.4 in parentheses (whole, `benchmarks/failed_views.py`, views fail after their votes).
The mesh of 240 is `restart-240.toml` without its fault, in two rounds. That of 300 has one round, 8 kB and the body of 4,000 nodes. *Before* is `64392bb3`, and the others are `692e4bc9`.

| Mesh and seed | Failed views | Before | With the wait | Without |
|---|---|---|---|---|
| 300, seed 2 | One; two; three | 67; 80; 90 (16) | | 74; 78; 85 (1) |
| 240, 7.5 kB, seed 33 | One; two, in an epoch of 72 to 82 s | 69; 80 | 69; 78 | 75; **91 (11)** |
| The same, seed 35 | Two; two | | 70; 68 | 72; 74 |
| 240, 5.6 kB, seed 33 | Two; two | | | 75; 78 |
| The same, seed 36 | Two; three | | 75; 74 | 78; 76 |

The cell with 91 kB is from a slightly earlier commit, with the first option below. Without that option, an earlier one still had 90 kB and 11 overruns.

**So the wait remains for two rounds whose parts take over 0.21 of a mean node's cap,** from 128 nodes on and if the reserve for failed views is clipped. The mesh that overran has 0.235, the one with 5.6 kB 0.178,
and the benchmark of 4,000 has 0.198. The limit is empirical, and lies between the benchmark and the only failure. Below it, the fullest failed windows are still 2 to 3 kB fuller than with the wait.
Two runs of 4,000 real nodes had seven epochs with a failed view and no overrun. Three failed views in a row were not run at that size.

## What failed

| Option | Result |
|---|---|
| A window's second delta waits for the lock | The median window of seed 33 fell from 68 to 65 kB, but the overruns stayed. An overdue window already defers most of that delta. The sketches have left before a view can fail |
| Every delta waits for its parent's lock | Not built. It would save more than the sketches add, but an epoch would need a vote phase plus the whole delta: 13 to 17 s (calculated) |

## What remains

After any failed view, even one that cost 2 s, the next sketches wait 0.7 epochs. The releases then need three epochs to return: 10.6, 7.6, 3.5 and 0.3 s after their blocks (real).
A short failure defers few parts, so it may need no such wait. That was not tested against the cap.
