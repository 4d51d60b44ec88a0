# Tuning the learner

This entry describes the first learner. [learning-direct-exchange.md](learning-direct-exchange.md) replaced its
quantizer and several of its conclusions.

Each row changes one thing from the defaults of its time, so compare only within a row. Runs used
`experiments/convergence/measure.py` on the tuning data, with one seed, 24 kB and depth 2. The figures are losses on
code, at epoch 24 unless stated. Differences below 0.015 are noise.

| Kept | Before | After |
|---|---|---|
| Initial heads that attend to the previous 1 to 4 tokens, in layer 0; in all layers | 1.762 | 1.699; 1.678 |
| Initial induction heads in layer 1 | 1.698 | 1.642 |
| The induction heads predict the matched token (epoch 12) | 1.724 | 1.669 |
| Separate cores for query, key and value | 1.833 | 1.775 |
| Sample directions with covariance `C` instead of `C**2` | 1.775 | 1.757 |
| Scale 0.6 for query, key and value; 0.5 for the attention output; 0.5 for the head | 1.762 | 1.735; 1.740; 1.745 |
| 5 times the coefficients for the embedding and the head (synthetic data) | 0.926 | 0.882 |
| Inverse square root decay from epoch 3 instead of 200 (epoch 64) | 1.327 | 1.271 |
| Inner momentum 0.5 instead of 0.85 | 1.581 | 1.475 |
| Bases from 512 tokens instead of 1,024 (epoch 64) | 1.284 | 1.288 |

| Rejected | Before | After |
|---|---|---|
| 0.7 bits per coefficient and higher ranks; 1.6 bits and lower ranks (epoch 64) | 1.284 | 1.291; 1.303 |
| Damping 0.01 instead of 0.05 | 1.762 | 1.938 |
| Weight decay; weight growth | 1.762 | 1.756; 1.750 |
| Averaging the last 20% of the local iterates | 1.455 | 1.456 |
| Linear cooldown to a known last epoch (depth 1, epoch 120) | 1.283 | 1.287 |

The attention patterns are the largest gain. They do not depend on the data or the compressor, so other methods could use
them too, and their share of a long run on a large model is probably small.

## Quantization

Six times the bytes at equal ranks gave only 1.447 against 1.469, so a better quantizer has little to gain.
Trellis-coded quantization (`experiments/convergence/trellis_quantizer.py`) saved about 0.08 bits of 1.3, and nothing
without an entropy model per state. It was not adopted.

## Defects that the sweeps exposed

- **The delta did not fill its limit.** Two groups were 0.06 worse than three. The average of a few three-level sketches
  has few distinct values, and all equal values cross a rounding threshold together. The rate control then used 50% of
  the bytes with two groups, and 9% with one. The threshold now varies with the position; 93% or more is used, and
  two groups match three on long tasks. The best split of the bytes still depends on the group count for this reason.
- **The stable outer rate depended on the byte limits**, because the two quantizers shrink a delta by about half at
  1.2 bits and not at all at 8. The outer rate is now divided by their estimated gain.
- **Wide models diverged.** At width 768, inverse roots from 15-bit products gave maps between subspaces with norms above
  100, and the staleness correction grew in every epoch. Models wider than 128 now use up to 22 bits, and a projection's
  gain is bounded. On two layers of width 768, the norms fell to 3 and the loss at epoch 4 from 2.99 to 2.22.

## Method

A 20-run fractional factorial design over 19 settings was useless: the mean of its runs was 0.04 worse than the center,
so the effects were far from additive. All later sweeps changed one setting at a time.

The constants were tuned at width 128 and follow the width by formula. On the 10M-parameter preset (2 groups, depth 1,
epoch 12), `learning_rate_scale` 0.5, 1 and 2 gave 1.629, 1.510 and 1.502.
