# The soak, and a mesh that its own nodes could not rejoin

`scenarios/soak.toml` runs 20 real processes on four saturated cores, with attackers, churn and epochs of about 0.3 s.
Each row is one run. None has reached the goal of 20,000 epochs, but [one of an hour](#a-second-hour-with-the-final-checks) passed every check.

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

The cause was that [servers refused downloads](bugs/catch-up-refused-in-long-epochs.md). On an overloaded machine, the registry fell to 11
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

The first tests of these two changes counted all allocations of the process, and one failed in one of its repeated runs. They now
count those of the files concerned, against the same limits. A second reader restored both bugs, and both tests failed. But the launcher's test now missed a
launcher that keeps every chain state, so it also counts the allocations of `chain/`.

## A second hour, with the final checks

Real processes at `dd63720`, with `--duration-epochs 4500`, on four cores that other meshes shared for the first 30 minutes. The run finalized
4,517 blocks in 63 minutes, with 15 to 21 nodes registered and a median of 20.

The final checks took 17 minutes, half of that for the download. **P1 to P6 were kept**, 8,982 updates replayed bit-exactly, 99.8% were merged,
and no honest node was banned.

### Memory

The median private memory rose again, from 30 to 46 MB, so the cache of powers was not the cause. Much of that figure is an artefact of forking:
a page counts as private once no other process shares it. From minute 33 to minute 63, a founder's private memory rose by 4.1 MB and
its anonymous memory by 0.02 MB. The launcher's private memory fell from 35 to 10 MB when it forked its workers.

Free space in the inherited heap could hide a leak there. So three ordinary `loom node` processes ran for 24 minutes, while a fourth
with a new key joined and left every three minutes. Two were sampled:

| Epoch | 21 | 742 | 1,769 | 3,112 | 4,278 |
|---|---|---|---|---|---|
| Anonymous memory of a public node, MiB | 109.7 | 110.4 | 111.9 | 111.9 | 111.9 |
| The same of an outbound-only node | 109.8 | 111.1 | 113.0 | 113.1 | 113.1 |
| `malloc` bytes in use on the public node, MiB | 49.3 | 51.2 | 50.4 | 50.0 | 50.2 |

Python allocations do grow in the soak, by about five per epoch after the first 500 epochs. After its part of the final download, a debugger ran a census
in a node that had run for 3,000 epochs. Of the 30,000 objects that it reached, 11,200 were retained credit, and the next largest container was the audit window.
What grows follows the number of keys that have passed through the mesh, and no container was found that grows with the epochs.

| Structure | Measured | Bound |
|---|---|---|
| Retained credit in the chain state | The decoded state had 0.17 MB with 10 absentees, and 0.49 MB with 46 | 256 absentees, or one per account; about 2.4 MB at 256, extrapolated |
| Sessions, also of departed peers | 71 in that node. A synthetic full table took 26 MB, and 583 MB with a full congestion history for every peer | 16,384 sessions |
| Expired accounts and archived tasks | Part of the state above | None: they are the credit ledger, with a constant number of bytes per key |
| Reply paths of the message relay | Not measured; found by reading | None: one entry per key whose messages were relayed for lack of a public node |

### The slow final download

The launcher sends five requests per epoch to each of eight nodes, one after the other, so 181,000 in all. No request waited for a peer or a timer:
the first nodes that it asked in the earlier run stored every entry and delta. A request took 3.5 ms on a lone node, 12 ms in the finished soak, whose
20 nodes keep polling and scanning at 50 times the usual rate, and 90 ms on a node with a quarter of a core. The earlier run's 40 ms fit its
shared cores, but its load was not recorded. Nothing was changed.

`loom verify URL` pays this latency twice per entry and slice, because it checks all records before it replays any. `loom export` of an epoch
before the node's snapshots waits while the node applies the deltas from the genesis, which it does in a quarter of its time.
