# A stateless robust average

## Problem

Replay keeps a forged sketch out unless attackers hold a group's threshold. The average is the second defence. The prototype
tested each slice against the weights and kept a score per group. A merger would then need a checkpoint, a rotation of all weights
and its own history, and nobody could recompute a merge from its inputs.

## Choice

The merge uses only the norms and the Gram matrix of its inputs. Honest pairs have about the same small correlation. Colluders
stand out against it, and so does a slice that opposes the rest.

Measured without a network: the 1M model, 12 groups, 200 epochs, seeds paired with the fault-free run (loss 1.169). Two groups
attack. They see all honest sketches and keep the honest norm. Cells are means of two or three seeds of
`python -m benchmarks.learner_speedup group_count=12 payload_bytes=12000 sequence_count=24 epoch_count=200 missing_share=0 attack=...`.

| Increase of the loss | Plain mean | First filter | Final filter |
|---|---|---|---|
| No attack | 0.0% | 0.0% | 0.1% |
| Fixed direction | 4.3% | 0.9% | 0.9% |
| Negated honest mean | 1.8% | 1.0% | 1.0% |
| Honest mean plus a quarter deviation | 1.8% | **2.5%** | 1.1% |
| Fixed direction at a quarter of the noise | 1.9% | 1.9% | 1.8% |
| All energy in a few rows | 1.6% | 1.3% | 1.3% |
| Noise at 100 times the norm | 361% | 2.1% | 0.9% |

The first filter was worse than none against one attack. A forgery near the honest mean resembles every honest slice, so all
looked like colluders, and the filter dropped down to a bare majority. The final one removes only the closest pair at a time. It
also drops inflated slices, which the first only clipped.

Against the diluted attack the filter does nothing; only the norm bound limits it. Attackers in different first-round merges are
not compared, and attacks with two rounds were not measured.

| Each mechanism alone | Increase of the loss |
|---|---|
| Replay: the two groups' sketches are never attested, whatever the attack | 0.8% |
| No error feedback, no attack | 29% |
| Churn, modelled as 5% missing sketches and a reset of all residuals after 100 epochs | 0.7% |

## The fixed direction with a mesh's settings

With eras of 128, a merge round and one paired seed, without a network. These attackers have captured their groups, which the forgery bound makes
unlikely. Hostile members below the threshold get no sketch into a merge.

| Groups, payload, epochs, corpus | Captured groups | Loss without; with the attack | Increase |
|---|---|---|---|
| 15, 6 kB, 384, `report` | 2 | 1.0934; 1.1011 | 0.7% |
| 4, 8 kB, 640, `tune` | 1 | 1.1380; 1.2204 | **7.2%** |

A single attacker has no accomplice that it resembles, so the filter keeps its quarter of the average. Among four groups, replay is the only real defence.
