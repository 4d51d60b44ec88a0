# Two faster schedules: alternating groups, and one group

## Problem

Two groups needed 1.2 to 1.7 times SparseLoCo's time. At depth 1 either the links or the processors are idle, and at
depth 2 an update misses both of the previous sketches.

Training is real and seconds are modelled. Figures are validation losses on the tune datasets, with one seed unless
stated. One code sequence adds noise of about 0.015, so figures marked * are means over 384 sequences without the 8 worst.
They differ between seeds by about 0.004. Pairs are code / synthetic. **Compare only within a row.**

## Alternating groups: rejected

Each block holds one group's sketch, trained from a checkpoint with that group's previous sketch. An update then misses
only one sketch, while links and processors are both busy. Commit `12a9217` holds the learner's side.

An epoch was modelled as `1.07 * S / (2 * 1955) + 2.3` seconds for a sketch of `S` bytes.

| Case | Simultaneous groups: loss, seconds | Alternating, 18 kB |
|---|---|---|
| Code 1M | 1.548, 56 | 1.619, 42 |
| Code 4M | 1.343, 121 | 1.342, 93 |
| Code 16M | 1.121, about 380 | 1.122, 367 |
| Synthetic 1M | 0.781, 88 | 0.774, 71 |
| Synthetic 4M | 0.574, 254 | 0.574, 201 |

Sketches of 12 and 30 kB tied with 18 kB. Ten settings of rates, overlap shares, ranks and partitions ended between 1.342
and 1.363. The time model was optimistic: forwarding five whole parts takes 0.6 of one uplink's time, not 0.5. That leaves
a factor of about 1.1, which does not justify a third exchange mode.

## One group: kept

All nodes replicate one task at depth 1, so nothing is stale and a sketch can have 45 kB. `docs/learning.md` has the times.
Nearly all of the gain comes from the schedule. The learner gained two settings:

| Change | Measured on | Before | After |
|---|---|---|---|
| `micro_batch_size = 8` | Milliseconds per step of 32 sequences; medians of 7 alternations on a busy Zen 5 | 129 | 109 |
| `balance_rows` | Epoch 8, two seeds* | 1.195 / 0.645 | 1.180 / 0.637 |

Row balancing divides each row of the momentum by its damped norm before the Newton-Schulz iterations, and uses two of
them instead of three. It replaces the division by the Frobenius norm, so it adds no product. Its gain is worth 5 to 10% of
the time at epoch 8, but it does not hold everywhere, so it is off by default:

| Other runs | Without | With |
|---|---|---|
| One group, synthetic, 386 s without and 365 s with it, and other task sizes* | 0.530 | 0.531 |
| 2 groups, 16k tokens, epoch 30, two seeds | 1.497 | 1.486 |
| 2 groups, 401k tokens, synthetic, epoch 9 | 0.681 | 0.680 |
| 8 groups in gossip rounds, epoch 30 | 1.634 | 1.637 |
| 10M model, 2 groups, epoch 20 | 1.154 | 1.163 |

### Rejected

All rows use 45 kB and about 240k tokens an epoch, and the trimmed loss*. The optimizer variants were floating-point
patches of the learner, and were not kept.

| Option | Epoch | Before | After |
|---|---|---|---|
| 0.5 bit per coefficient instead of the full rank at 0.36, and 1.5 bits at first (untrimmed) | 5 | 1.402 | 1.419 |
| 1.3 bits at first and the full rank from epoch 4, two seeds | 8 | 1.195 / 0.645 | 1.190 / 0.644 |
| Then the best of a 32-run factorial design over 31 settings, two seeds | 8 | 1.190 / 0.644 | 1.188 / 0.645 |
| A first task of 35%, which saves 4.4 s and ties in time, two seeds | 8 | 1.187 / 0.644 | 1.200 / 0.651 |
| Weight decay of 2.5% an epoch, two seeds | 8 | 1.187 / 0.644 | 1.193 / 0.653 |
| Average the last half of the local iterates | 6 | 1.262 / 0.709 | 1.278 / 0.719 |
| Bases from 4 times the tokens | 6 | 1.262 / 0.709 | 1.264 / 0.702 |
| Inner rate times 0.7; 1.4 | 14 | 1.128 / 0.591 | 1.139 / 0.597; 1.129 / 0.596 |
| Cooldown to 15% over 70% of the run | 14 | 1.128 / 0.591 | 1.125 / 0.593 |
| 16 sequences a step instead of 32, in equal time | 14 | 1.128 / 0.591 | 1.134 / 0.598 |
| 64 sequences a step | 20 / 28 | 1.085 / 0.548 | 1.091 / 0.549 |
| Nesterov momentum, which needs another copy of the vector | 14 | 1.113 / 0.586 | 1.110 / 0.583 |
| Residual decay 0.78 instead of 0.42, with a lower outer rate | 14 | 1.120 / 0.591 | 1.123 / 0.596 |
| Sort hidden units by variance, so that the coder's blocks are more uniform | 14 | 1.120 / 0.591 | 1.120 / 0.594 |

Predictive coding was not built. A change correlates by less than 0.08 with the two previous steps and with the weights.

### What limits the result

| Bound, epoch 14* | Before | After |
|---|---|---|
| Train from the checkpoint plus the whole residual, which P3 forbids | 1.120 / 0.591 | 1.113 / 0.583 |
| 4 bits per coefficient, nearly lossless | 1.128 / 0.591 | 1.083 / 0.569 |

Compression is the main loss: a sketch keeps about 38% of the variance of a change. The optimizer takes 13 ms a step,
about 12%: 5 ms for Newton-Schulz, 4 for the bases, 2.6 for the norms and the rest for vector updates. We estimated that
fusing the last two would save under 3% of a step, and left the kernels alone.

### Wrong guesses

- **That constants tuned for two groups would be far off for one.** Retuning them gained 0.007 on code and nothing on
  synthetic data.
- **That row balancing was noise.** With three iterations, on the MLPs, embedding and head only, it gained 0.001 at epoch 8.
  A leave-one-out test of a five-change bundle at epoch 14 then attributed 0.009 to it and at most 0.004 to each other change.
- **That margins on the tune datasets transfer.** Code 1M took 2 epochs for three tune seeds, and 3 for two of three
  report seeds. Code 16M took up to 10 epochs beyond its cooldown. The settings were not changed afterwards.
