# A learner for direct exchange

## Problem

The first learner trained 8% of the parameters at 1.3 bits each. It needed 2 to 4 times SparseLoCo's time, never reached
the 16M targets, and gained nothing from error feedback. Commit `8337c96` holds its last version, with the entropy coder.
Direct exchange tripled the bytes that enter the model, so the design was searched again.

Figures are validation losses on the tune datasets: code unless stated, 2 groups, 18 to 21 kB, one seed. Seeds differ by
about 0.01. **Compare only within a row**, because the base settings moved. "Screen" rows used a floating-point script
that was not kept; it modelled the vector quantizer as a Gaussian channel. `experiments/transform_coding` implements
most of the same options, and [transform-coding.md](transform-coding.md) has that parallel search.

## Kept

| Change | Measured on | Before | After |
|---|---|---|---|
| Late inner rate divided by 1.75 | Screen, 4 epochs from 1.29 | 1.244 | 1.224 |
| Vector instead of scalar quantizer, at 0.65 bit; at 1.2 bits | Screen, epoch 4 | 1.506; 1.472 | 1.458; 1.467 |
| That quantizer and 32% of the parameters, instead of 14% | Screen, 6 epochs from 1.29 | 1.205 | 1.191 |
| Error feedback at 0.6 bit | Screen, epoch 22 | 1.175 | 1.162 |
| Ranks that grow over the first epochs | Screen, epoch 22 | 1.162 | 1.154 |
| Growing to all hidden units, instead of their dense bases (synthetic; code) | Screen, epoch 16 | 0.625; 1.197 | 0.606; 1.200 |
| Trained norm gains (synthetic; code) | Product, epoch 4 | 0.877; 1.463 | 0.856; 1.444 |
| Two disjoint sets of units instead of one (synthetic; code) | Product, epoch 12 | 0.650; 1.280 | 0.642; 1.285 |
| Four sets instead of two, with 4 groups and 16k tokens | Product, epoch 32 | 1.474 | 1.441 |
| 3 Newton-Schulz iterations instead of 4 | Screen, epoch 5 | 1.438 | 1.425 |
| 0.28 bit instead of 0.38 | Product, epoch 12 | 1.285 | 1.267 |
| Attention rate times 1.5 | Product, epoch 10 | 1.290 | 1.280 |
| Cooldown to a known last epoch (off by default) | Product, epoch 6; screen, epoch 16 | 1.308; 1.200 | 1.291; 1.190 |
| First pipelined task at 30% instead of 60%, which saves 4 s | Product, epoch 10 | 1.281 | 1.290 |

The last row is close to a tie in time. Two sets of units also tie in loss, and were kept because their steps are cheaper.

## The quantizer

The first study had concluded that a better quantizer has little to gain. That holds at 1.3 bits. Below 0.7 bit a scalar
quantizer sends only the largest values, and a good vector quantizer is what makes large cores pay. The table gives the
share of the bits that an ideal quantizer would need for the same error, on Gaussian values at 0.5 bit.

| Trellis states | 64 | 256 | 1,024 |
|---|---|---|---|
| Random normal codebook | 0.77 | 0.85 | 0.90 |
| Antipodal branches (used) | 0.84 | 0.89 | 0.92 |
| Nanoseconds per value, search only | 13 | 35 | 68 |

## Rejected

| Option (screen unless stated) | Before | After |
|---|---|---|
| Quantize and freeze in 16 stages during the task; the best of about 30 variants | 1.472 | 1.512; 1.484 |
| Send 4 stages while training continues, epoch 7 (about 10% less time to the same loss) | 1.277 | 1.313 |
| Straight-through quantization; quantizer noise in the forward pass, epoch 22 | 1.478; 1.162 | 1.491; 1.177 |
| Code in the eigenbasis with curvature-weighted error | 1.479 | 1.498 |
| Each group trains everything and sends half | 1.498 | 1.503 |
| Separate random dense bases per group, epoch 22 | 1.162 | 1.167 |
| Fewer coefficients for the first two MLPs; the last two | 1.478 | 1.487; 1.493 |
| Adam instead of Muon | 1.498 | 1.578 |
| Nesterov outer momentum 0.4 at depth 1; momentum 0.25 at depth 2, epoch 22 | 1.478; 1.162 | 1.493; 1.174 |
| Train from the base plus 0.4 of the last step, depth 2 | 1.321 | 1.339 |
| Overlap correction graded by curvature | 1.308 | 1.308 |
| Keep the residual outside the subspace | 1.212 | 1.217 |
| Unquantized row and column gains, epoch 4; epoch 16 (synthetic) | 0.790; 0.621 | 0.772; 0.617 |
| Weight decay of 3% an epoch (synthetic) | 0.589 | 0.645 |
| 3 groups instead of 2 (product; synthetic; code), epoch 12 | 0.639; 1.242 | 0.681; 1.295 |

A line search on a shared batch was used only to find the outer rate and the overlap share. After the first epochs its
results varied little, so they became constants. Depth 2 still loses about 3.5 epochs to staleness, mostly at the start.
Four fixed mixing schedules for the first epochs were within 0.012 of each other at epoch 8.

## Wrong guesses and defects

- **Freezing seemed to win** (1.469). Its step was fitted at the first stage, and the growing values then exceeded the
  byte limit.
- **Dividing the outer rate by the quantizer's mean gain was unstable at depth 2.** The likely cause: a block that
  oscillates gets more bits, so its gain rises and it oscillates more. With 3 groups and an outer rate of 1.1, the loss
  at epoch 32 was 1.913. Restoring each block's own norm gave 1.517, even with a higher inner rate.
- **The head needs all tokens.** With a selection of about half, the synthetic loss at epoch 3 was 0.937 instead of 0.897.
- **Merge rounds weaken the delta.** With 8 groups and 16k tokens, 1.7 times the outer rate gave 1.675 instead of 1.744.

## Fixed-point checkpoints

Measured on the first learner at epoch 24, as means of 4 seeds. The spacing is relative to the RMS of a tensor's last
change, and sizes are for bzip2 on 64 kB chunks of 5.6 MB.

| Largest spacing | 0.01 | 0.25 | **0.5** | 1 |
|---|---|---|---|---|
| Loss | 1.572 | 1.575 | 1.571 | 1.578 |
| MB | 2.40 | 1.71 | 1.57 | 1.44 |

A constant spacing was not used, because it would round the small steps of a long run to zero.

## What limits the result

Without any compression, and with 89% of the parameters, six late epochs reached 1.128 instead of 1.19: under twice the
progress from 1.29. The two groups' changes correlate by only about 0.2, so most of the bits encode noise.
