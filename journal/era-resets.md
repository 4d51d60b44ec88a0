# What an era's reset costs, and what recovers some of it

Losses are from real training without a network, on the `tune` corpus, with one seed. `S` is per task token, and its noise is about 2%.
`experiments/learner_settings.patch` applies to commit `dca4115b`, and adds every setting below.

## Problem

Real meshes of 64 and 512 nodes missed their speed-ups by 26% and 12%. The learner had been tuned with eras of 256 epochs and 8 to 12 kB.
A mesh has eras of 128 and 6 to 8 kB. A coefficient is then sent two or three times an era, and a reset discards half a period of every group's work.

| Groups, payload, task tokens, epochs | `S` with eras of 128 | Without resets |
|---|---|---|
| 4 in a direct exchange, 8 kB, 2,048, 640; sketches from the offset alone | 1.50 | 1.90 |
| 20, 6 kB, 3,328, 384; offsets still cleared | 2.84 | 3.12 |

## The limit

Calculated for the first row, with each coefficient as a random walk. Its period is 62 epochs, and the quantizer keeps 70% of the variance, so
the sketches of an era carry `(128 - 31) * 0.7 = 68` epochs of variance. No causal code at that rate leaves less than `62 / (2 ln 2) = 45` epochs unsent,
so the limit is 83. Bits are wasted at an era's start, when little has accumulated, and no choice of coefficients changes that.

## Options

Four groups, 8 kB, 640 epochs of 2,048 tokens. The start is 1.1528, `S` = 1.46.

| Change | Loss | Gain of `S` | Decision |
|---|---|---|---|
| **All offsets cleared in epochs 1, 65, 129 and so on**, instead of the groups in turn | 1.1505 | 2% | Chosen. An era has one such reset instead of two |
| Offsets cleared only by an era | 1.1460 | 5% | Rejected: a newcomer would wait up to 127 epochs for credit instead of 63 |
| The same, and sketches from the offset alone | 1.1490 | 3% | Rejected. It had gained 8% with longer eras |
| That, with a schedule that favors frequent coefficients early in an era and rare ones late | 1.1511 | -1% on the last row | Rejected |
| **A merge round instead of the direct exchange**, on the first row; on the third | 1.1380; 1.1385 | 11%; 9% | Chosen: `max_direct_group_count` is 3 |
| 16 kB, on the third row | 1.1221 | 29% | The links do not allow it; see below |
| Four local steps instead of two, on the third row | 1.1436 | 5% | Rejected: the rotations take a tenth more of a real processor, which only the emulated speed hides |
| With the round: half, or 29%, of the hidden units, so that each coefficient is sent more often | 1.1519; 1.1712 | -11%; -23% | Rejected. I expected a gain of a tenth |
| With the round: smaller local steps for rarely sent coefficients | 1.1382 | 0% | Rejected |

The first row is within the noise by itself, but it removes half of the resets whose removal the second row measures. An earlier proxy with longer
eras had preferred the direct exchange for three groups. With four, a round sends a fifth more coefficients, each with 1.7 bits instead of 1, and a
node receives as many bytes. It costs little time. Simulated with `benchmark-64.toml`, epochs 24 to 70, one seed:

| Exchange | Mean epoch | Tokens/s | Merged | Fullest window, of the cap |
|---|---|---|---|---|
| Direct, 8 kB | 9.1 s | 749 | 100% | 70% |
| **One round, 8 kB** | 9.5 s | 744 | 98% | 69% |
| One round, 12 kB | 13.3 s | 681 | 97% | 94% |

## Rejected by calculation

- **Longer eras, or skipping a scheduled draw.** Attrition ends an era, not the forgery bound. With 64 nodes and epochs of 9 s, eras of 256 would gain 10%, and lose
  about 8 of those to resets of single groups, slower pacing members and early draws. A mesh without churn should raise `mesh.era_epochs`.
- **Refilling groups instead of redrawing them.** Hostile members of weak groups could leave and be drawn again, so thresholds would rise. A new member also needs 191 tasks before it signs.
- **More groups.** Five groups of 64 nodes, or 80 of 4,000, gain 4 to 5% after their slower pace, before the cost of more omissions and a larger exchange.

## What remains

The old groups could keep sending their residuals for half a period, while their members already train for the new groups without sending. No bit
would then describe an empty residual. That gains about 15% with four groups (calculated), and less with more. But a node would belong to two groups at once,
and tasks, credit, audits and replays all assume one. It was not built.
