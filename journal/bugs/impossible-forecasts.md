# `loom plan` printed an impossible task, memory need and join time

**Found by** a new user's trial of 0.3.0, and a study of one node at 1.3B.

| Printed | True | Cause | Fix |
|---|---|---|---|
| A task of 33 tokens | 128, one sequence (real) | Speed times seconds, without the chain's rounding and limits | The forecast calls the chain's `limit_task_size` |
| 22.4 GB of host memory | 26.5 GB (real RSS, with a mocked GPU) | Only live arrays were counted. glibc kept about 5 GB of freed pages | A factor of 1.2, fitted to that one measurement. `loom doctor` and the choice of recomputation use it too |
| 4.2 minutes to join | 28 or more at 20 Mbit/s (calculated) | Only the servers' uplinks bounded it, which implied 140 Mbit/s | The newcomer's downlink bounds it too, and is printed |

The default downlink equals the planned uplink. That is pessimistic for asymmetric lines, but the configuration has no other rate.
`MALLOC_MMAP_THRESHOLD_` would free the 5 GB, but cost 3 s of page faults per task and per step (real).

**Tests.** The last three of `tests/cli/test_plan_estimates.py`.
