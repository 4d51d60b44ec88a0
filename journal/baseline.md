# The baseline commit

Commit `3b6a684`, tagged `baseline`, is the first that trains on real processes, finalizes a chain and replays it.

```sh
loom cluster run ATTACK.toml --seed 11 --duration-epochs 120 --set time_compression=1 \
    --set 'data={source="directory",location=".corpus/report"}' --set 'target_losses=[1.688,1.44,1.222]' \
    --output-directory runs/baseline
```

`ATTACK.toml` is today's `scenarios/attack.toml`: 64 nodes, 6 hostile, 30% churn an hour. Real processes, 16 cores a run.

| Seed | Seconds for 120 epochs | Median epoch | Final loss | First target (1.688) | Promises |
|---|---|---|---|---|---|
| 11 | 3,068 | 25.3 s | 1.776 | not reached | kept |
| 12 | 3,288 | 27.0 s | 1.785 | not reached | kept |
| 13 | 3,271 | 27.0 s | 1.762 | not reached | kept |

It had only the NumPy backend, so it was compute-bound. Nodes more than two epochs behind never caught up, and the
registry shrank to about 50.

Commit `bd77a0c` reaches that target in 463 s in the same scenario with half the cores and the same task size (one run,
seed 1): at least 6.6 times as fast. Commit `71eb91c` takes 304 s, at least 10 times as fast.
These runs did not alternate, and the baseline was not run on synthetic data.

## Alternating runs

The tag later alternated with commit `ee9825d` on 32 nodes with a virtual core each;
[first-results.md](first-results.md#against-the-first-working-commit) has the result. It got two groups and 56
local steps instead of 32, so that its task (13 to 15 s) filled an exchange. Its rates were not retuned.

Its runs were sized to last four times as long as ours had taken on Zen 5. The machines turned out to be Zen 3, where
our tasks take three times as long. The lower bounds therefore show factors of only 2.97 and 2.7, although the tag was
still 0.5 and 0.8 above the target losses. Measure the machine before fixing a run length.

## The redesign against both

`scenarios/attack.toml` with 32 nodes on 32 cores and three groups. The commits alternated, each with its default task size,
and every run kept P1 to P6. Cells are seconds to a validation loss.

| Commit | Epochs | Task tokens | 3.0 | 2.488 (bigram) | 2.0 |
|---|---|---|---|---|---|
| `baseline` | 5 | 16,384 | 46.3, 47.1, 47.6 | not reached | not reached |
| `ed5b38b` | 3 | 16,384 | 7.7, 7.5, 7.6 | 13.1, 13.2, 13.4 | 18.6, 18.3, 18.5 |
| `aeb3540` | 12 | 4,096 | 35.3, 36.8, 36.4 | 42.9, 44.4, 44.4 | 59.9, 62.0, 62.3 |

The redesign needs 3.3 to 4.8 times as long as `ed5b38b` here. Its tasks are a quarter as large, and most coefficients are first
sent after tens of epochs. We did not separate the two causes, and did not compare longer runs or throttled nodes.
