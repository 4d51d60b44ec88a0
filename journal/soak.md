# The soak, and a mesh that its own nodes could not rejoin

`scenarios/soak.toml` runs 20 real processes on four saturated cores, with attackers, churn and epochs of about 0.3 s.
Each row is one run. None has reached the goal of 20,000 epochs.

| Code | Registered nodes | Outcome |
|---|---|---|
| `19855a0` | 13 at epoch 2,000, and 4 at 6,700 | Halt at 7,854. 56 of 67 rejoins never finished. P1, P5 and P6 broke |
| `fd74e4f`, 16 public nodes | 5 at 2,550 | Stopped |
| `6cbe3d1` | 14 at 1,250 | Stopped |
| `6cbe3d1` with the bound below | Median 20 at first, 16 or 17 from epoch 3,000; at least 13 | Stopped at 8,704, before the final checks. No fork |

Nodes that had restarted followed 10 to 60 epochs behind the tip, for thousands of epochs. The first guess was that the few
servers had no bytes left, since some sent 82 kB in an epoch. But the mesh of public nodes shrank too, with servers at 12 to
17 kB of 89 kB.

A follower has measured no hop, and assumed 0.1 s. Its polls and retries derive from that, so each took several of the mesh's
epochs. It now assumes no longer hops than fit into the epochs that its peers report.

In the first run, the median node's private memory rose from 28 MB at epoch 650 to 36 MB at 7,850. The largest descriptor
count stayed at 144 or 145. In the last run, median memory rose from 35 to 39 MB by epoch 4,000 and stayed there, but the
largest rose from 42 to 59 MB. The median epoch grew from 0.28 s to between 0.38 and 0.46 s. Some followers still lagged for over
100 epochs; they compete for the same cores, but that cause is unproven.

The cause was that [servers refused downloads](catch-up-refused-in-long-epochs.md). On an overloaded machine, the registry fell to 11
by epoch 870 without that fix. With it, 18 to 21 nodes were registered in over 99% of the samples, and at least 16. That run was stopped after
45 minutes, at epoch 2,309 and before the final checks. Its median memory rose from 34 to 43 MB.

## One hour, and its memory

A run of 62 minutes on four shared cores was steered to end at epoch 4,620. It kept 17 to 21 nodes registered. Its memory was not flat: the median
private memory rose from 32 to 47 MB, and the live Python allocations from 830,000 to 862,000.

| Source | Evidence | Change |
|---|---|---|
| The core and the endpoint | A simulated census gave 576, 709 and 699 kB at epochs 100, 300 and 600; the audit window fills for 256 | None |
| The cache of `compute_power` | Four allocations per epoch for 4,096 epochs, about all the growth of a node that was never restarted | 256 entries, after this run (`tests/learning/test_long_run_memory.py`) |
| Retained credit in the chain state | 6 to 20 kB, encoded | None; the number of absentees is limited |
| The launcher's heap, which a restarted node inherits | It kept every entry decoded, about 100 allocations per epoch in `benchmark-16.toml` | Kept encoded, before this run (`tests/testbed/cluster/test_observer.py`) |

Restarted nodes still begin with more allocations the later they start, and that remainder was not traced. Private memory also counts inherited pages
once the other forks have rewritten them or ended. The anonymous resident memory of a node that ran throughout stayed at 269.5 MB over the last 22 minutes,
but free space in the inherited heap can hide a small leak from that figure.

The first tests of these two changes counted all allocations of the process, and one failed in one of its repeated runs. They now
count those of the files concerned, against the same limits. A second reader restored both bugs, and both tests failed. But the launcher's test now missed a
launcher that keeps every chain state, so it also counts the allocations of `chain/`.
