# Late groups, and the tails of the merges

*Real* and *alone* are as in [sketch-release.md](sketch-release.md), with tasks of 11.5 s. Alone, `--late-share 0.09` delays half of a group's members by 7 s on average.
`X` is the time from the median sketch's attestation to the quorum's delta. Each figure is one run of ten epochs, and `X` differs by about 0.7 s between similar runs.

## Problem

Once sketches no longer wait for the lock, the last input of the last merge decides.

| Evidence | Cause |
|---|---|
| After 100 real epochs, the last of 64 groups attested 6 to 54 s after the median one, in every epoch | About five groups had few signers left, so each missing vote cost seconds. A lost vote was repeated only after the next block, and the merge omitted a group only 6 s after that block |
| Real sketches that left three blocks ahead needed 12 s until their merge's attestation. At the next block, they needed 8 | They had the lowest priority of all parts, and travelled under the previous delta. Alone, a quarter were repaired |
| Alone, partial averages took 1.5 s from a source that had merged in time, and 4.1 s from the fifth of the sources that merged later | A merge is attested by its first two thirds. The others announced nothing, so their children waited for a timer |

A merge needs all inputs at three quarters of its members, which is the 97th percentile of nine arrivals. The limit is about 10 s for both merges, on idle links without late groups (calculated).

## Decisions

All apply only to two rounds, except the last of the first row. The second row also needs short parts and 16 groups, since it delayed receipts among 16 nodes.

| Change | `X` before; after (alone) | Epoch | Groups merged, of 36 |
|---|---|---|---|
| **A first merge omits up to a quarter of its inputs 0.6 transfer times after the median one,** about 6 s. Measured with 0.7, and together with: training votes are repeated from the lock on; a group's late attestation delays none of its later sketches | 26.9; 25.4 s | 13.1; 12.4 s | 35.6; 35.6 |
| **Short sketches have the delta's priority, and partial averages precede both.** A source that lacks an attested partial average announces it, and those are repaired two hops sooner. Three seeds | 25.3; 23.7 s. 25.3; 24.7 s. 27.1; 24.7 s | 12.4; 12.1 s. 12.5; 12.5 s. 12.9; 12.2 s | 35.7; 35.5 |

The second row takes 2.2 s off the merges and adds 0.6 s to the delta. Its priority for sketches alone also cuts their queries, offers and leases from 400 to 270 bytes per node and epoch.

**A second of `X` costs as much as two omitted updates** (calculated), so a shorter wait would pay. But an input that is in transit at the deadline splits the votes, and the second vote follows 5 s later.
The deadline therefore counts from the median arrival, on which the members agree best, and a peer's offer of a missing input restarts it once. It does not apply in or after a slow epoch, in a full window,
after a refused request, or before the planned time. Late in a real era, one or two of 64 groups should be omitted in each block (calculated from the same run).

## What failed

| Option | Result (alone) |
|---|---|
| **Sources push a part when they have computed it, and its attestation afterwards** (`experiments/early_parts.patch`, on `56df6e4c`) | `X` 25.5 s against 25.3, and 25.1 with the higher priority. 180 more bytes of sketches per node |
| The higher priority for sketches alone | First merges 0.8 to 2.7 s sooner, but `X` 25.8 s against 25.4. The later stages lose it |
| Announcements and earlier repairs of partial averages alone | Second merges 0.5 s sooner; `X` 25.1 s against 25.3 |
| Earlier repairs of sketches | First merges 0.4 s sooner, for 170 more bytes. `X` 25.2 s against 24.7 |
| After two misses, a merger takes another source instead of the fellow that repaired | The edges from fellows fell from 10 to 1%, and the 97th percentile stayed at 7.2 s |

I had expected most from the first option. It advances the median input by up to 1 s, but the 97th percentile consists of repairs. Two messages also double the losses, and no part can leave before its base's block, about 3 s before the attestation.

Not built: a second source per edge that pushes if the first is no signer. It doubles a merger's paths, and edges from signers alone would leave the second merge within 1 s of its time (calculated).
Attestations take 1.2 to 1.5 s each (real), in four hops of 150 bytes. More roots could save a fifth of that (calculated).

## What remains

Both merges take 16.7 s (alone): by their medians, 3 s until a row's last group, 3.6 s for its sketches, 2 s until the last row, 2.3 s for its averages and 3 s for two attestations. The rest is the slowest slice.
Priorities now only move time between the stages, since the same slow uplinks carry all of them.

In some real groups, three to six members finished on time and never counted. [Most were hostile or newcomers](bugs/credit-over-39-epochs.md), and no honest one lost credit.
