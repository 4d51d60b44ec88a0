# Slow nodes can lengthen epochs by over 15%

`test_default_plan_absorbs_a_fifth_of_slow_nodes` requires that a fifth of nodes at a tenth of the speed lengthen the median epoch by under
15%. [One more confirmation](late-founders.md) at the start changed its random draws, and it failed.

| Ratio of the medians (simulated) | Seed 0, the test's | 1 | 2 | 3 | 4 |
|---|---|---|---|---|---|
| 10 epochs, before that fix | 1.03 | 1.09 | 1.22 | 1.15 | 1.14 |
| 10 epochs, after it | 1.17 | 1.20 | 1.14 | | |
| 30 epochs, before | 1.09 | | 1.27 | | |
| 30 epochs, after | 1.12 | 1.14 | | | |
| 10 epochs, at `9e5a461` | 1.13 | 1.20 | 1.10 | | |
| 30 epochs, at `17c4de2` | | | 1.18 | | |
| 10 epochs, at `ddce9e74` | 1.12 | 1.145 | 1.19 | 1.13 | 1.152 |
| 10 epochs, at `282dda37` | 1.07 | 1.150 | 1.149 | 1.09 | 1.10 |
| 10 epochs, at `3636624a` | 1.11 | 1.16 | 1.19 | 1.09 | 1.12 |
| 10 epochs, at `9ed5b8d6` | | 1.173 | | | |
| 10 epochs, at `be0254df` | | 1.162 | | | |
| 10 epochs, at `70c60b39` | 1.13 | 1.13 | 1.14 | | |

The test was widened to 30 epochs. Its original ten pass again with today's draws, so it now runs both, with the same seed and limit.

**One cause is fixed.** In a direct exchange, a slow source whose own task was unfinished kept its children waiting for the group's sketch. It now relays the sketch from
another member. That took seed 0 from 1.17 to 1.13 over ten epochs. Seed 1, and seed 2 over 30 epochs, pass too, but other changes have altered their draws.

**Another is fixed:** [slow leaders raised the pace](slow-leaders-raised-the-pace.md).

**Open.** The 15% is no general bound: eight seeds give 1.07 to 1.19, and three exceed it. The seeds in `tests/exchange/test_exchange.py` pass at `70c60b39`, but only by their draws. Slow nodes apply
blocks and vote late, so a quorum needs 27 of the 32 fast nodes instead of 27 of 40.

Between `282dda37` and `3636624a`, the mean of eight seeds rose from 1.11 to 1.12. In four of them, even meshes became 1.4% faster, and those with slow nodes 1% slower. Seed 1 exceeds the limit in both rows.
