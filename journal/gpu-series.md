# The model-size series

## Divergence at 100M with the first learner

At 100M parameters the loss was 4.17 after 4 epochs, against 2.01 at 10M. The first guess, too high a learning rate, was
wrong: after one epoch, scales of 1, 0.4 and 0.15 gave 2.55, 2.96 and 3.54. The cause was the transfer between
consecutive bases, whose spectral norms had a median of 3.9 and a maximum of 29. With wider inverse roots and a bound on
the transfer's gain, the loss is 2.04. The present learner ran 16 epochs at 100M without diverging. The loss at width
2,048 is untested.

## Tuning

DiLoCo got 12 settings at 1M on the tuning corpus. The best, at 1.486 after 12 epochs, had an inner rate of 0.004, an outer
rate of 1 and outer momentum 0.3. At an inner rate of 0.002 that outer step gave 1.558, and the usual outer rate of 0.7 with
momentum 0.9 gave 1.663.

Scaling its rate by the inverse square root of the width was too high, so each size now has its own. Losses are after 16
epochs on the tuning corpus, with one seed.

| Size | Inner rate: loss | Used |
|---|---|---|
| 10M | 0.0025: 1.331, 0.0013: 1.310, 0.0006: 1.353 | 0.0013 |
| 100M | 0.0008: 1.307, 0.0004: 1.313 | 0.0008 |

Loom keeps its defaults. At 10M, doubling its inner rate raised the loss from 1.450 to 1.509 with gossip rounds, and from
1.419 to 1.487 with direct exchange.

## Projection

The first projection assumed that each factor of 4 in groups halves the epochs, which gave 64 groups a gain of 8 and a
time of 4.7 days. Runs with 16 groups refuted that: the second factor of 4 gains only 1.1 to 1.3.
