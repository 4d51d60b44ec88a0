# Verifying a chain on many cores

## Problem

`loom verify` must replay every update, and a group's residual passes through every epoch of its era. The figures are
from real processes and the default model, on a 32-core machine that other jobs kept fully loaded.

## Options

| Option | Result |
|---|---|
| One job per era and group | Not built. A 20-epoch run with two groups would use two cores, and every job would apply the same deltas again |
| Train in a process pool, sketch in order | Chosen. A weight change depends only on its base and batch. Training took 0.78 s and the sketch 0.013 s, so only the cheap half is chained. 40 updates: 12.8 s wall for 61 s of CPU with 8 workers, 12.0 s with 32 |
| Split the chain at snapshots | Not built. A node keeps only its last two snapshots |

## A wrong guess

The design assumed that applying a delta costs milliseconds. The learner derives each checkpoint's bases from its
activations and the previous bases, which took 0.21 to 0.28 s per epoch and is sequential. That, not the pool, sets the
wall time: 100 epochs of one group took 24 s for 126 s of CPU. More groups use more cores in the same time.

## Changes, each measured alone

| Change | Gain |
|---|---|
| `loom replay URL` downloads the base and checks its root, instead of applying every delta | At epoch 100, 19.3 s became 6.2 s |
| Take finished epochs while the pool's queue is still filling | With 32 workers, the first progress used to appear after 9.7 s of 11.2 s. Not a speed change |

`loom replay` checks only the weight change by default, which is one task. `--sketch` costs up to one task per epoch of
the era, and is for checking the bytes that a group sent.

A group can contribute to other groups' slices while its own slice, which carries its commitment, is missing from the
block. Comparing commitments alone would pass a forged update there; recomputing the merges catches it.

## Using more cores

The useful cores are about the training time of an epoch divided by its sequential time. With 16k-token tasks that was
7 to 9 for one group. The first three rows are from 32 idle AVX2 cores, with three runs each.

| Change | Gain |
|---|---|
| Tasks that fill the link time (260k tokens) | 24 to 25 cores busy with one group. The chain has only two tasks per core, and they start one per delta applied |
| Sketches in their own processes | Three groups, 16k tokens, alternating runs: 29.0 s (28.2 to 30.4) became 25.4 s (24.9 to 26.4) |
| Idle OpenBLAS threads stop spinning sooner | `loom keygen` used 3.7 s of CPU in 0.35 s, and every worker starts such threads. With a short spin it uses 0.4 s (loaded machine) |
| Start all workers at once, and end them without interpreter teardown | Alternating runs on an overloaded machine. Two epochs with three workers: 11.1 s (10.2 to 12.2) became 8.3 s (7.5 to 9.0). 64 epochs of three groups: no measurable change, 35.0 s (33.9 to 37.9) against 34.1 s (32.7 to 39.5) |
| Sketches on threads of the main process | None, on a loaded machine: contention for the GIL raised the time to apply 64 deltas from 8.8 s to 16.3 s |

In a profile of those 64 epochs, deriving the bases took 70% of the sequential time, decoding the delta 12%, applying it
7%, hashing the weights 4% and checking certificates at most 3%.

Two options for short tasks were not built. Computing the dense bases in other processes would remove at most half of the
sequential time, and would send the activations through pipes. Starting at stored snapshots helps only near the tip.
