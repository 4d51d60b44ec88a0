# Choosing the compressor

This entry describes the first learner. [learning-direct-exchange.md](learning-direct-exchange.md) replaced its
quantizer and several of its conclusions.

An epoch carries 24 kB for 1M parameters: 0.1 bit per parameter in each direction. The starting design trained densely
and compressed the change by power iteration, with a model-sized residual. Designs were screened in floating point with
`experiments/convergence_screen/screen.py`: 4 groups, 16k tokens per task, real code, one seed, validation loss in nats
per byte. Differences below 0.02 are noise. Except where marked, screening used a 0.92M-parameter float32 model.

## Basis and training space

| Loss at epoch 16, pipeline depth 2, Muon, best of 1 to 3 rates | Plain | Scaled by covariance^-1/4 |
|---|---|---|
| Dense training, power iteration, residual | 2.52 | |
| Dense training, two-sided curvature bases, residual | 2.35 | |
| Subspace training, one-sided curvature basis | 2.46 | 2.30 |
| Subspace training, power iteration | 2.39 | 2.23 |
| **Subspace training, two-sided curvature bases** | 2.32 | **2.19** |
| Dense training, no compression | 2.03 | |

A second comparison, on the default model at depth 1, gave 1.89 for the chosen design. Dense training with power
iteration reached 2.55 with a residual (best of three settings) and 2.13 without one, at an outer rate of 3.

Likely causes: a two-sided core of 40 x 40 has the size of a one-sided factor of rank 12 or less, and local steps inside
the subspace compensate for the directions that they cannot move. A dense residual is harmful because a task may not
start from it, so each task adds the same unsent change again until it overshoots.

| Single change | Before | After | Kept |
|---|---|---|---|
| Muon instead of Adam; instead of normalized SGD | 2.35; 2.44 | 2.19 | Yes |
| Scaling by covariance^-1/2 | 2.19 | 2.25 | No |
| Scattered entries of the eigenbasis instead of a core (Adam) | 2.35 | 2.30 | No: Muon needs a matrix, and full eigenbases exceed the model's size |
| Covariances averaged over epochs; from 8 times more tokens (32k tokens, epoch 24) | 1.757 | 1.751; 1.754 | No |
| Bases aligned with the gradient of 1k; 8k shared tokens | 1.757 | 1.737; 1.697 | No: in the product at 64k tokens it gained 0.005, and every verifier would pay for it |

## Error feedback against subspace training

The product combines them: it trains in the subspace, and the residual holds the quantization error and the lost slices,
projected into the next subspace. `residual_decay = 0` is the stateless rival.

- Adding the gradient outside the subspace to the residual did not help: 1.757 became 1.760 at weight 0.02 and 1.787 at 0.07.
- At 0.75 bits per coefficient, error feedback gave 1.750 against 1.785. At the best rate, about 1.2 bits, the gain is
  0.004 (see `docs/learning.md`). Only part of the error lies in the next subspace, and training corrects that part anyway.
- Keeping the random part of the bases for three epochs, so that more of the residual survives, gave 1.415 against 1.392.

## Staleness

At depth 2, consecutive deltas correct the same errors in directions of high curvature, and overshoot.

| Remedy | Before | After | Kept |
|---|---|---|---|
| Subtract a share of the previous step's projection, 64k tokens, epoch 12 | 2.19 | 1.83 | Yes, 0.35. With 16k tokens it gains nothing, and 0.88 diverges |
| Outer rate 0.6 instead of 0.8, 256k tokens, epoch 8 (product) | 1.641 | 1.550 | As advice for long tasks |
| Extrapolate the base by half of the last step | 2.134 | 2.135 | No |
| Outer momentum 0.5 with extrapolation, 16k tokens; 0.4, 64k tokens | 2.134; 1.834 | 2.094; 1.874 | No |
| Predict the delta in flight with 25% more steps, at weight 0.5 | 1.757 | 1.738 | No: small for its cost, and weight 1 diverges |
| Omit the first local steps from the change (product) | 1.457 | 1.495 | No |

Staleness was reduced, not removed: depth 2 still needs 3 to 16 more epochs to a target. Training disjoint matrices in
alternate epochs and sparse corrections were not tried.
