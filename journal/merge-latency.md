# Why voters waited for the delta

*Real* figures are from runs of 4,000 processes. *Alone* means simulated with `benchmarks/exchange_latency.py`: 1,125 nodes in 18 groups, forced into two rounds with the nine inputs,
four slices and part sizes of 4,000 nodes. Vote phases took 6.5 or 7 s, tasks 17 to 20 s, and 6 to 10% of the nodes had crashed. Each figure is one run of six to eight epochs, and repeats differ by about 0.7 s.

[sketch-release.md](sketch-release.md) and [late-groups.md](late-groups.md) continue this entry.

## Problem

[A real epoch](where-the-time-goes.md) took 24.5 s, and 52 s passed from the median sketch's attestation to the delta. Call that time `X`. A task starts three epochs before its block's vote, so `3 E = T + X`.
A second less of `X` raises `S` by about 1.6% (calculated). Blocks merged 99.9% of the updates, so nobody waited for missing groups.

The histograms showed what the medians had hidden. **Two stages waited for the next traffic window.**

| Evidence (real) | Cause |
|---|---|
| 60% of the mergers had all inputs about 8 s after their own attestation. The others got the last one 0 to 12 s after the next block | 45% of the mergers also relayed operations. Their windows had 55 kB against 46, and credit for sketches three blocks ahead ended at 46 kB. A merge needs three quarters of its live members |
| The quorum had the delta 12 to 16 s after the slices' attestation, but 22 to 23 s after it if the parent's epoch was 10 s longer than usual | A window counted as overdue once it outlasted the usual epoch, which half of them do. It then funded no part of a later epoch, and the next delta travels at its end |

Both feed themselves. A long epoch has a full window, which delays the epoch after the next, so real epochs alternated between 16 and 23 s.

The model had missed all this, because it had no roles in the budget, no overdue windows and half of the real operations. With them it gave 23.3 s and an `X` of 50 s.

## Decisions

| Change | Epoch before; after (alone) | 99th percentile of the windows |
|---|---|---|
| **All parts need the same credit,** that of block data. With the next row | 19.9; 17.9 s. Without the next row: 22.8; 22.8 s. With it already made: 20.3; 17.9 s | Long epochs: 66; 62 kB |
| **Operations avoid the groups that merge in two rounds.** With the previous row already made, and 360 bytes of operations a second | 19.8 and 19.6; 18.3 and 18.1 s. With 27 groups: 18.9; 18.4 s. With 250 bytes and 36 groups: 19.8; 19.6 s | 67 and 70; 65 and 65 kB |
| **Repairs and partial averages precede operations** | 17.9; 17.3 s. The second round took 4.7 s instead of 8.3 | 60; 62 kB |
| **An epoch is overdue for the exchange after a failed view, or after 1.5 usual ones** | 18.1; 18.4 s, paced by a slow group. The three stages took 27.3 s instead of 30.8, and the alternation ended | 63; 61 kB |
| A merger repeats refused repairs after each block, not only after the last | Not measured alone | |

The first two gain only together. Without the second, one merge in every third epoch took 23 to 31 s, because too many of its members had full windows; with it, none took over 20 s.
The nodes move to the next era's tree of operations over 32 epochs, which changes 70 edges in each (calculated).

Whole simulations of smaller meshes did not change with the first and third row. At 64 nodes, three seeds merged 761, 717 and 689 tokens/s against 762, 714 and 697. At 512 nodes, one merged 2,681 against 2,690.
With all rows, 260 nodes in two rounds crossed an era's end with epochs of 15 and 17 s, the latter with a failed view, against a median of 12.5. No window exceeded 84% of the cap.

## What failed

| Option | Result (alone, unless stated) |
|---|---|
| A pipeline of depth 4 | Not built. An update would be merged three checkpoints after its base, which P4 forbids |
| Earlier repairs of all parts | The delta gains 1 s, and the sketches lose it to the additional queries |
| Earlier repairs only at the upper relays of the delta | No gain |
| The upper relays push before operations | The delta gains 1.2 s, and the sketches lose 1 s |
| All parts precede operations | The median part gains 0.5 s. Epochs did not, and the model cannot show the cost to operations |
| Replacing a parent after one miss, or after four | No gain; 18.7 s against 17.9 |
| 1.85 thresholds of mergers instead of 1.55 | 20.2 s against 19.1 |
| More children for fast nodes | No gain, and windows 2 kB fuller |
| No limit on early uploads; no reserve against a merge's last repairs | No gain |
| Partial averages and repeated votes three blocks ahead | 19.4 s against 19.1 |
| Closed paths to the delta's parents reopen first (`cbdf2fa3`) | Not measured. Removed, since a large mesh now keeps its paths in a stall. Its other draws showed [a split group](bugs/split-late-group.md) |
| Operations in a binary tree | 21.0 s against 22.8. Not built, since they would need half as many hops again |

**Timers only move the wait.** The uplinks that relay are busy, so each earlier repair delays a push. A slice that travels alone reaches the quorum in 5.5 s, and four together need 12.

**Longer tasks lose.** I had expected the idle 42% of the trainers to be a gain. A model of the feedback alone (`experiments/task_feedback.py`) has 64 groups with their speeds and churn, the product's `TaskMeter`,
and an assumed `X`. It gives an `S` of 1.13 at 64 nodes and 2.35 at 512, close to the real runs.

| Rule (simulated, three eras) | `S` with an exchange of 28 s | With 36 s |
|---|---|---|
| Today's | 4.55 | 4.01 |
| Lateness counts from the vote for the base, and from 1.1 task durations | 4.58 | 4.07 |
| The same, and tasks fill 0.97 of the epoch instead of 0.91 | 4.44 | 3.96 |

The slowest of 64 groups needs about 1.1 planned durations, so it fills the epoch already. Real groups were at most 3 to 5 s later than the median for long. The stricter lateness costs 0.5% at 64 nodes, and was not built.

## The payload

The planner takes the fewest slices that fit, so a smaller payload can load the mergers more (calculated):

| Payload | Slices | Most inputs of a first merge, kB | Part of the delta, bytes | Epochs for a loss |
|---|---|---|---|---|
| 4,500 | 3 | 8.5 | 1,120 | 1.14 |
| 5,000 | 3 | 10.1 | 1,206 | 1.08 |
| 5,500 | 3 | 10.9 | 1,341, two datagrams | 1.04 |
| 5,600 | 4 | 8.1 | 1,020 | 1.03 |
| 6,000 | 4 | 8.5 | 1,072 | 1 |

With four slices in both, 5,000 bytes shortened the three stages from 26.6 to 23.9 s (alone). That is worth 4.5% of `S`, and costs 8%.

## What remains

`X` is about 33 s (alone): 5 until the last group attests, 10 for the first round, 5.5 for the second and 13 for the delta. The last three follow the bytes on the relays' uplinks, of which operations are the largest share.

- Half of the sources finish 3 s or more before their group's attestation. Pushing the slices then, and the attestation later, could hide half of the first round. A merger would have to hold unverified parts.
- 4% of the members get their group's attestation only after the next block (real), so their children need repairs.
- A replaced parent never returns within an era. After 11% of the nodes had lost power, the delta kept needing 20 s instead of 13 (real, three slices). The cause was not separated from the newcomers' downloads.
- The planner should compare the loads of the mergers, not take the fewest slices.
