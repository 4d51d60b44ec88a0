# The same-direction attack on real processes

**Question.** If a tenth of the nodes send sketches of the honest norm in one shared direction, does the loss stay within 2% of a run without them? Only the learner and the simulator had been tested.

**Set-up.** 40 real processes in three groups with a threshold of 7, on the code corpus, for 120 epochs. Four of them forge, and a banned one is replaced. The task size is fixed, so each run merged the same 722,304 tokens.
Each run had one core, and its nodes waited for it 40 to 66% of the time.

```sh
loom cluster run scenarios/attack.toml --output-directory runs/attack --node-count 40 --duration-epochs 120 --set time_compression=1.5 \
  --set 'hostile={share=0.1, behaviors=["forge"]}' --set churn.rate_per_hour=0 --set validation_sequence_count=512 --set validation_interval_epochs=20 \
  --set 'cpu={tokens_per_second=256, task_seconds=8, shares_results=true}' --set 'data={source="shards", location=".corpus/report"}'
```

The control has `share=0`. All figures are measured on real processes.

| Seed, era, commit | Loss without attackers | With them | Largest difference at six validations | Forgers banned | Invalid updates of 360 |
|---|---|---|---|---|---|
| 1, 128 epochs, `73caf8bf` | 1.4949 | 1.4931 (-0.1%) | 0.7% | 4 | 0 |
| 2, 24 epochs, `05cb0441` | 1.5605 | 1.5643 (+0.2%) | 1.0% | 8 | 0 |

All four runs kept P1 to P6, merged every update, and banned no honest node. The differences have both signs, and come from the batches, which follow each run's beacon.

**What it shows.** No forged sketch reaches the average. The forgers stay below their group's threshold, and their signatures get them banned: the first four within 19 epochs on seed 1, and within 4 on seed 2.

**What it does not show.**

- A captured group. Four forgers cannot reach a threshold of 7, so the loss after a capture is still known only from the learner alone: 0.7% for 2 groups of 15, and 7.2% for 1 of 4.
- A sustained attack. Seed 1's replacements joined during the only era and were never banned. Seed 2's were banned in epochs 52 to 59, and the next ones not before the end.
- Gossip rounds, NAT, churn or a long run. Three groups exchange their sketches directly.
