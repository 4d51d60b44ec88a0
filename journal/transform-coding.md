# Transform coding of large-rank changes

## Problem

Two-peer SparseLoCo reached every target with top-k and 2-bit values, while training in an 8% subspace never reached the
16M targets. The hypothesis was that training at a large rank, with a near-optimal code in the K-FAC eigenbasis, would beat
both. It tied with the trellis-coded subspace learner, which is simpler and was chosen. That learner took four results
from here: growing ranks, error feedback at a low rate, hidden units as a basis, and disjoint units for each group.

Training is real, in floating point (`experiments/transform_coding/simulate.py`); times are modelled, and code lengths
are ideal. Figures are validation losses on the tune datasets, with 2 groups and one seed. Seeds differed by 0.003 to
0.02. **Compare only within a table or a list**, because the base settings moved. One of the 128 code sequences consists
of box-drawing characters, with a loss of up to 10 nats. It adds noise to the code figures, except those marked *.

## What makes SparseLoCo work

Synthetic data, 80 s, `benchmarks/baselines`. The ablations were not retuned, and its persistent Adam state was not ablated.

| Variant | Loss |
|---|---|
| Tuned: 32 rounds, outer rate 5 | 0.738 |
| No training from the peer's own unmerged change | 0.878 |
| No error feedback | 1.028 |
| Neither | 0.969 |
| 8 rounds of 17 kB, outer rate 2.5 | 1.118 |
| 8 rounds without the unmerged change, outer rate 1.5, residual decay 0.3 | 1.059 |

It needs short rounds and private weights, and the mesh can have neither.

## Early epochs

Code, depth 1, 196k tokens and 20 kB per task, Muon. Ranks are 80 of the width's 128 and 160 of the 448 hidden dimensions.
The quantizer is scalar, with a dead zone and an adaptive context model.

| Method | Epoch 1 | Epoch 5 |
|---|---|---|
| No compression | 1.748 | 1.348 |
| Quantize after training | 2.429 | 1.459 |
| The same with error feedback 0.5 | 2.429 | 1.432 |
| Freeze coefficients progressively: in random order; by curvature | 2.150; 2.289 | 1.764; 1.596 |
| **Straight-through: the forward pass sees the quantized change** | 1.906 | 1.438 |

| One change to straight-through | Epoch 5 |
|---|---|
| Fresh Adam instead of Muon, with retuned rates and metric | 1.401 |
| Train from the checkpoint plus 0.3 of the last step | 1.420 |
| Distortion weighted by curvature^0.35; ^0.5 (from ^0.25) | 1.420; 1.437 |
| Only 0.7 of the quantization error in the forward pass | 1.421 |
| Rate-distortion optimized rounding | 1.425 |
| Bases from 8k tokens instead of 2k | 1.435 |
| Ranks 128 and 256; 48 and 96 | 1.436; 1.471 |
| Each group trains everything and sends a disjoint half at twice the rate | 1.437 |
| Error feedback 0.3; hysteresis at the thresholds | 1.447; 1.447 |
| Shrinkage; proximal pull to the quantized values | 1.455; 1.468 |

Synthetic data at epoch 3, with Adam and a soft quantizer whose ramps narrow to zero (which gains 0.01 to 0.025):

| Variant | Loss |
|---|---|
| Base: ranks 80 and 320 | 0.885 |
| From epoch 2, a vector quantizer at 92% of the Gaussian bound: after training; in the forward pass | 0.956; 0.903 |
| Hidden units instead of their eigenvectors | 0.880 |
| All 448 units: shared by the groups; disjoint halves | 0.887; 0.876 |
| Unquantized gains of each row; column; block of earlier steps | 0.869; 0.871; 0.873 |
| Initial gates twice as large; also with a negative bias | 0.906; 0.894 |
| 1 group; 1 group with 40 kB; 4 groups with 20 kB each | 0.932; 0.878; 0.874 |

Straight-through wins the first epoch by 0.1 to 0.3. By epoch 4, a tuned vector quantizer with Muon and trained gains had
caught up (0.785 against 0.795). Straight-through also conflicts with error feedback, which disturbs the levels that
training chose, so it was not adopted.

Sending a task in 4 phases, each during the next, reached 1.604 on code in 39 s, against 1.593 in 47 s. On synthetic data
it reached 0.850 in 92 s, against 0.873 in 89 s. That did not justify a change to the protocol.

## Late epochs

Seven epochs at depth 2 from a synthetic loss of 0.712, with 297k tokens and 18 kB per task.

| Coder (Adam, all units, rank 96; the first 5 epochs repeat earlier batches) | Loss |
|---|---|
| Vector quantizer: without; with error feedback 0.6 | 0.643; 0.624 |
| Scalar quantizer with error feedback | 0.625 |
| Straight-through; at half strength with error feedback | 0.635; 0.623 |
| Straight-through that starts from the residual, which replay does not allow | 0.618 |

| Vector quantizer with error feedback, on new batches | Loss |
|---|---|
| Muon in eigenbases of ranks 64 and 160; 96 and 256; 96 and 448 | 0.643; 0.629; 0.633 |
| All units: Muon; Adam | 0.627; 0.628 |
| **Disjoint units, Muon, cooldown** | 0.621 |
| Outer momentum; weight decay; residual decay that depends on curvature | 0.626; 0.628; 0.627 |
| 3 groups with 9 kB each | 0.643 |
| Outer rate 3; 5, as in SparseLoCo, with a cooldown | 0.630; 0.757 |
| Extrapolate the part of the change that had not converged early, by 2; by 5 | 0.643; 0.676 |
| Train from the checkpoint plus 0.7; 1.0 of the last step, against staleness | 0.633; 0.675 |
| No compression, full rank | 0.595 |

## Whole runs

Sixteen epochs at depth 2, about 260 s.

| Method | Synthetic | Code* |
|---|---|---|
| Eigenbases of ranks 64 and 144, vector quantizer, no error feedback | 0.697 | 1.264 |
| Growing eigenbases, error feedback | 0.655 | 1.233 |
| Disjoint units: without; with error feedback | 0.645; 0.632 | 1.276; 1.250 |
| The last with larger attention and embedding rates | 0.639 | 1.223 |
| Disjoint units at depth 1, for the same time | 0.641 | 1.249 |
| Straight-through; fading into error feedback | 0.646; 0.635 | 1.246; 1.221 |
| No compression, full rank | 0.558 | 1.096 |

## Long runs of the product's learner

These used `experiments/convergence/measure.py` without a network: 2 groups, depth 2, 18 kB, 328k tokens per task, and a
cooldown to the last epoch. Each cell is synthetic / code*.

| Change | Epochs | Before | After |
|---|---|---|---|
| The cooldown | 20 | 0.585 / 1.200 | 0.574 / 1.185 |
| 0.27 bits per coefficient instead of 0.38 | 20 | 0.574 / 1.185 | 0.568 / 1.170 |
| 1.6 times the attention rates | 20 | 0.574 / 1.185 | 0.569 / 1.176 |
| A task's rate falls to 0.15 instead of 0.55 | 20 | 0.574 / 1.185 | 0.581 / 1.208 |
| 0.22 bits instead of 0.27, with larger attention cores | 20 | 0.570 / 1.156 | 0.567 / 1.141 |
| Residual decay 0.3 instead of 0.5 | 20 | 0.567 / 1.141 | 0.577 / 1.151 |
| Both groups train all units, at the better of two outer rates | 20 | 0.567 / 1.141 | 0.574 / 1.139 |
| 32 sequences per step instead of 16, at 1.3 times the rate | 20 | 0.567 / 1.141 | 0.564 / 1.143 |
| Weight decay of 2% an epoch | 36 / 26 | 0.531 / 1.108 | 0.545 / 1.114 |
| The outer rate grows by 40% | 36 / 26 | 0.531 / 1.108 | 0.538 / 1.122 |
| 0.17 bits | 36 / 26 | 0.531 / 1.108 | 0.531 / 1.097, with larger attention cores |
| 450k tokens per task | 26 | - / 1.108 | - / 1.083 |

Fourteen further variants of the synthetic run ended between 0.529 and 0.539. More tokens were the only large gain left.

The final constants, with 100 steps of 32 sequences, `learning_rate_scale` 1.4 and all 128 validation sequences:

| Target | Shorter run: epochs, loss | Longer run: epochs, loss |
|---|---|---|
| Code 4M, 1.323 | 8, 1.372 | 10, 1.296 |
| Code 16M, 1.108 | 24, 1.121 | 28, 1.096 |
| Synthetic 4M, 0.587 | 14, 0.592 | 16, 0.574 |
| Synthetic 16M, 0.522 | 38, 0.523 with a longer cooldown | 44, 0.519 |

## Wrong guesses

- **That bytes were the only limit.** Without compression, the synthetic 4M target still took 12 epochs (200 s), so a
  better coder alone was unlikely to halve SparseLoCo's time. Depth 2 halves the sequential tokens, and averaging
  parallel tasks removes noise but does not add their progress. One task of 1.2M tokens went from 0.712 to 0.608; fourteen
  tasks with 4.2M tokens in all went to 0.595.
- **That the eigenbasis matters.** With straight-through Adam, the standard basis on all sides gave 0.801 against 0.795.
- **That the curvature is the right distortion metric.** Its square root was as good or better, probably because the
  curvature at the base is a poor model after a long task.
- **A defect:** the rate control first assumed that the logarithm of the code length has a slope of -2 in that of the
  step. Sparse codes are steeper, and high ranks looked much worse than they are: 2.044, against 1.760 after the fix
  and with a plain dead zone.
