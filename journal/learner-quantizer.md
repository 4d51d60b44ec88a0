# An entropy-coded trellis

## Problem

Fifteen percent more payload lowered the loss as much as 6% more tokens, and a sketch has only about 1.2 bits a coefficient. There
scalar rounding wastes a fifth of its bits. The fixed-rate trellis of `ed5b38b` cannot exploit the zeros in the rows of rare tokens.

## Options

Measured on Gaussian values. A cell is the rate at which an ideal quantizer has the same error.

| Bits spent | 0.8 | 1.25 | 1.6 | 2.4 |
|---|---|---|---|---|
| Dead-zone rounding, real arithmetic coder (commit `bbf347d`) | 0.58 | 0.99 | 1.33 | 2.11 |
| 8 states, least error, counted entropy | not reached | 1.07 | 1.41 | 2.26 |
| 8 states, iterated code lengths in the cost, counted entropy | 0.67 | 1.13 | 1.49 | 2.30 |
| 32 states, the same | 0.70 | 1.16 | 1.51 | 2.33 |
| **32 states, two constants as code lengths, real coder** | 0.66 | 1.14 | 1.48 | 2.29 |

The penalty on an odd state's zero matters most. A penalty on the magnitude alone gained nothing.

## Speed

One path at a time took 46 ns a coefficient, and the rate search needed several passes: 1.07 s for a merge at 1.3B. Now the path
restarts every 512 coefficients, so that SIMD lanes search 64 segments at once. A long slice finds its unit on a sample and may
leave 4% of its bytes unused. With parallel decoding, that merge takes 0.17 to 0.37 s.

The coder is our own because its bytes are signed: a library's next release could round a probability differently.
