# One window carried two first rounds before its own delta

**Found by** [the second run of 4,000 nodes under faults](../faults-among-4000.md). Seconds are logged ones, half the true ones.

**Symptom.** After a partition, epochs shortened from 34 to 18 s, and then took 126, 23, 37 and 112 s. The nodes that lacked the delta were mergers with full windows.

**Causes.**

1. Sketches followed the departure of the previous epoch's by 0.7 epochs. Full windows had deferred those until the parent block, however, so the first merges of two epochs ran in one window, ahead of its delta.
   The release waited for that block only after an epoch of 1.5 times the estimate, and the estimate had followed the slow epochs.
2. In those epochs every merge was late, so all [reserves](reserves-joined-too-late.md) joined: up to 62 mergers per group instead of 41. They are the fast nodes, which relay most of the delta.

**Fix.** Each node measures the time from a block to the next delta, in planned transfer times. That unit is 13 s among 4,000 nodes (true, calculated), and a healthy delta needs a quarter of it.

| Latest delay | The next sketches leave | Reserves |
|---|---|---|
| Up to 1.25 | As before | At most 30% of the threshold join |
| Up to 2.5 | As before, but not before a part of the previous delta has arrived | None joins |
| More | Once that delta is complete | None joins |

The wait applies to exchanges of two rounds whose reserve is short. Its first version needed a heavy exchange too, and so left out the benchmark that it was made for. If nothing is deferred, each row gives a shorter delay than its lower limit, so the overlap returns (calculated from that run's phases).

Queries that the node's own budget refused also backed off, so a node could ask long after its account had reopened. From 128 nodes on, they no longer do
(`test_fetch_resumes_soon_after_the_budget_reopens` in `tests/overlay/test_resolver.py`).

**What failed.** The measured transfer time as the unit: it ranged from 2.7 to 13 s among 16 simulated nodes, and grows with the congestion that it should reveal.

**Cost.** A mesh whose healthy deltas are later than 1.25 units overlaps its exchanges less. Ten epochs of `restart-240.toml` without its fault took 263 s instead of 237 (simulated, seed 66, one run each).

**240 simulated nodes do not show a gain.** With 20% cut off for 120 s after block 8, they are near a bare quorum, and their votes decide the epochs. Seed 65, one run each; **bold** blocks are default blocks, which were not traced.

| Version | Seconds of blocks 9 and later | Overruns |
|---|---|---|
| Before | 48, 40, 69, 47, 39, 33, 33 | 3 |
| The wait | 43, 43, 57, **89**, 50, **137** | 66 |
| `521f15fe`, which also funds a late delta's parts beyond their level | 42, 44, 45, 40, 31 | 31 |

**Test.** `test_sketches_wait_for_the_previous_delta_while_deltas_are_late` in `tests/exchange/test_recovery.py`.
