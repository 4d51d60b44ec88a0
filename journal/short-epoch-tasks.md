# Tasks for short epochs, and the settings of the benchmarks

*Modelled* figures come from `experiments/task_feedback.py`, which runs the product's `TaskMeter` against an assumed exchange, with 6 seeds for 64 groups and 12 otherwise. Its `S` has a noise of about 1%.
*Simulated* ones come from `benchmarks/epoch_time.py`. Losses are from real training on the `tune` corpus without a network, with one seed and a noise of 2% of `S`.

## Problem

Other changes aimed to shorten the epoch of 4,000 nodes from 21 s to 14. [The task duration](task-sizes.md) follows the epoch, but it had a floor: 0.85 times the vote phases plus the link roofline, or about 14 s.
Up to that floor a task filled the whole epoch, the slowest group needed longer, and the next declaration measured that wait.

The slowest group is slower than [the model had assumed](merge-latency.md#what-failed). In a real run of 4,000 nodes on `64392bb3`, with seconds from the median prepare vote for the task's base:

| Blocks | Planned duration | Attestation of the median group | Of the last |
|---|---|---|---|
| 11 to 17 | 13.2 | 13.5 to 15.3 | 14.9 to 17.0 |
| 102 to 108 | 17.4 | 19.2 to 23.3 | 28.0 to 34.9 |

Late in an era, a group needs its 31st to 35th finisher for 27 signatures, because attackers and restarted members finish without signing. The deciding member of the last groups needed 1.25 planned durations.
With 8% non-signers, and 95% of the departures lost for the era, the model gives the same spread and today's epoch.

## The limit

A task starts three epochs before its block's vote, so `3 E = T + X`. With 64 groups, `S` grows as `T ** 0.4 / E`. At `T = E` its elasticity in `T` is therefore `0.4 - 0.33`: **filling the idle time gains almost nothing.**
The 30% by which groups stay below their roofline are worth about 2% of `S`, unless the vote phases limit the epoch. What matters is that no single group lengthens `T` for all.

## Decision

With 64 groups the floor is gone, and tasks fill 0.85 of the epoch instead of 0.91. Both constants are interpolated from 8 groups, up to which nothing changes. Each cell has the modelled `S` and the mean epoch.

| Groups; exchange and vote phases, s | Before | No floor | And 0.88 | **And 0.85** | And 0.82 |
|---|---|---|---|---|---|
| 64; 33 and 12.5 | 4.02, 21.2 s | 4.02, 21.2 s | 4.09, 20.4 s | **4.20, 19.4 s** | 4.25, 18.6 s |
| 64; 24 and 10 | 4.75, 16.3 s | 4.88, 15.5 s | 4.99, 14.5 s | **5.01, 14.0 s** | 4.96, 13.7 s |
| 64; 19 and 9 | 4.98, 15.1 s | 5.47, 12.5 s | 5.51, 11.8 s | **5.44, 11.6 s** | 5.37, 11.5 s |
| 15; 20 and 5.5 | 2.51, 12.4 s | 2.52, 12.1 s | 2.52, 12.0 s | **2.51, 11.9 s** | 2.52, 11.7 s |
| 15; 14 and 5 | 2.65, 11.2 s | 2.76, 9.1 s | 2.78, 8.9 s | **2.78, 8.9 s** | 2.78, 8.9 s |

The trainers' idle share rises, and a loss needs more epochs. No real run has measured this change alone. In blocks 15 to 27 of 4,000 real nodes on `95dcf7be`, leaders declared about 14.5 s, against 15.6 before, in epochs of equal length.
The first guess of 13.2 s is within three blocks' steps of that, so the start needs no change.

## What failed

| Option | Result |
|---|---|
| Lateness counts from the vote for the base, and from 1.1 durations | 0.3 to 2.3% of `S` (modelled). On the real times, even a bound of 1.25 made 16 groups declare lateness after one late delta |
| The same from 1.2 durations, in two consecutive epochs | 0.1 to 1.3%. Nothing, once merges omit a group that is 7 s behind the median |
| The pace is ranked anew after each departure, known ten epochs later | No better than the stricter lateness: 4.31 against 4.23 with a slow exchange, and 5.07 for both with a fast one (three seeds) |
| A reserve of two more members | As the lower share, since both only shrink the tasks |
| Eras of 192 epochs | -1% with 64 groups and +1% with 15: attrition takes what the fewer resets gain (modelled) |

Merges that omit late groups sooner move the best share to between 0.88 and 0.91, which would gain 1 to 2% of `S` for epochs that are 0.2 to 0.5 s longer (modelled).

**Not the cause (real).** The median member starts its task 0.2 to 2.6 s after the median vote for the base, so neither the evidence for a base nor a replay delays a group. Declared speeds take 3 operations a block, and lateness took 4 in 121 blocks.
No era start was measured again.

## What limits 64 nodes

A group of 16 has a threshold of 9, so its 11th fastest member paces it, at two thirds of the mean speed. Tasks already fill 96% of the epoch. The rest is the learner: four groups send a coefficient every 60 epochs,
so each reset of a residual discards about 33 epochs of work. Over 137 simulated epochs of one seed, `64392bb3` merged 714 tokens/s and release 0.4.0 merged 747. They had seven and two failed views, and three resets each.

| Four groups, 8 kB, 640 epochs of 2,048 tokens | Loss | `S` per task token |
|---|---|---|
| Defaults | 1.1387 | 1.64 |
| **10 kB** | 1.1288 | 1.80 |
| **Eras of 320 epochs** | 1.1252 | 1.87 |
| Four local steps with momentum instead of two without; momentum alone | 1.1377; 1.1369 | 1.65; 1.67 |
| Both rates times 1.25 | 1.1419 | 1.59 |
| A fifth fewer bits for each coefficient | 1.1399 | 1.62 |
| A frequency exponent of 0.36 | 1.1370 | 1.66 |

No default of the learner changed. I expected a loss where tasks fall below 2,688 tokens and so from three local steps to two, but the step count hardly matters here. **It was not measured with 64 groups,** where one run takes two core-hours.
The rates are smooth functions of the task size, and were tuned at 3,200 tokens.

| Simulated, 64 nodes | Seed; epochs | Mean epoch | Tokens/s | Resets of a group | Fullest window, of the cap |
|---|---|---|---|---|---|
| 8 kB | 1; 137 | 11.0 s | 714 | 3 | 77% |
| **10 kB, eras of 192** | 1; 187 | 12.1 s | 636 | 6 | 86% |
| | 2; 187 | 12.4 s | 666 | 1 | 81% |
| | 3; 127 | 12.4 s | 663 | 0 | 81% |
| 12 kB, eras of 192 | 3; 127 | 14.3 s | 666 | 0 | 82% |
| 10 kB, five groups | 1; 97 | 12.1 s | 765 | 5 | 85% |

Five groups need 7% more tokens, which is all that they add, and one of them was omitted from 15 blocks in a row. 12 kB would gain about 3% more (calculated), with less margin under the cap. Eras of 192 gain only 3% after attrition (modelled).

The rows precede most other changes of this stage, and each has other draws.

## 512 nodes

| Simulated, from block 14 | Commit; seed; epochs | Groups | Mean epoch | Tokens/s | Fullest window, of the cap |
|---|---|---|---|---|---|
| 6 kB | `64392bb3`; 1; 21 | 15 | 12.2 s | 2,428 | 90% |
| 7 kB, eras of 192 | `64392bb3` without the floor; 1; 21 | 16 | 13.9 s | 2,789 | 84% |
| **7 kB** | `7285ee07`; 2; 19 | 15 | 11.6 s | 2,593 | 82% |

The seventh kilobyte adds a slice, so no merge gets larger inputs. It gains about 5% per task token (calculated). These runs are too short to show the cap's tail: a real run with 6 kB reached 98%. Release 0.4.0 was not simulated at this size.

## The benchmarks

| Scenario | Settings | Without a network, with missing sketches and resets of groups | Expected `S` (calculated) |
|---|---|---|---|
| 64 nodes | 10 kB, eras of 192, 1,152 epochs | 1.0602 with tasks of 2,176 tokens; 1.94 per task token | 1.24 at the final loss, and 1.15 at the target |
| 512 nodes | 7 kB, 1,100 epochs | 1.0151 after 1,024 such epochs; 3.99 per task token | 2.5 to 2.7 |
| 4,000 nodes | 1,024 epochs | Not run. The count is extrapolated from 848, with the task size to the power -0.45 | As in the model above |

The rate decays towards the planned end, so a run that plans too many epochs reaches its target late: 15% too many cost 7% of `S` there. The first row passed 1.0721 near epoch 1,075, where a plan of 1,000 epochs would have ended at it (calculated).
