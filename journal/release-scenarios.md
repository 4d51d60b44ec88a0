# Fault scenarios and campaigns before release 0.4.0

The goal was three new seeds of each real scenario of the cap, and 24 of each campaign family. About 40 minutes on a shared machine allowed
16 real runs and 106 simulated seeds. **The goal is not met:** four simulated seeds failed, and [much was not run](#not-run).
No finished run had a fork, lost data, a stall with a quorum, or a ban or eviction of a running honest node.

The commits are `be0254df` and `f310a1b4`. The second adds the priority of expiring proofs and the check of tallies, and removes the final jury.

## Real processes

`loom cluster run SCENARIO --seed SEED`, on six cores. Seed 9401 ran at `be0254df`, and 9402 at `f310a1b4`. Every run kept P1 to P6 and progress.

**13 of the 16 runs were short of CPU,** with a wait share above 5%, so their times are distorted. Slower nodes also change the timing of the faults, so they do not replace runs on an idle machine.

| Scenario | Seed | Blocks | Epoch in s: median, worst | Failed views | Worst window: with and without renewals | Merged: in the checked epochs, in all | CPU wait |
|---|---|---|---|---|---|---|---|
| `churn-outruns-eviction` | 9401 | 40 | 3.2, 10.4 | 1 | 1.58%, 1.58% | 100%, 100% | 11.1% |
| `churn-outruns-eviction` | 9402 | 40 | 2.8, 7.0 | 1 | 1.43%, 1.43% | 100%, 100% | 8.5% |
| `joiner-waits-for-era` | 9401 | 44 | 0.8, 2.4 | 1 | 1.10%, 1.10% | 100%, 100% | 39.8% |
| `joiner-waits-for-era` | 9402 | 44 | 0.6, 2.6 | 0 | 0.89%, 0.89% | 100%, 100% | 29.7% |
| `most-nodes-behind-nat` | 9401 | 19 | 1.5, 4.4 | 0 | 0.85%, 0.85% | 100%, 100% | 31.1% |
| `most-nodes-behind-nat` | 9402 | 19 | 1.1, 4.1 | 0 | 0.80%, 0.80% | 100%, 100% | 15.3% |
| `one-group-with-slow-members` | 9401 | 22 | 3.9, 4.6 | 0 | 1.33%, 1.33% | 100%, 100% | 11.5% |
| `one-group-with-slow-members` | 9402 | 22 | 3.1, 4.5 | 4 | 1.22%, 1.22% | 100%, 100% | 8.8% |
| `quorum` | 9401 | 34 | 3.6, 62.4 | 9 | 1.36%, 2.02% | 100%, 97% | 16.5% |
| `quorum` | 9402 | 34 | 2.6, 49.6 | 8 | 1.08%, 2.52% | 100%, 97% | 4.5% |
| `requesters_fail_views` | 9401 | 30 | 6.1, 11.0 | 0 | 1.78%, 1.78% | 100%, 100% | 38.3% |
| `restart-all-stops-training` | 9401 | 24 | 4.0, 15.8 | 4 | 1.36%, 1.36% | 90%, 75% | 7.7% |
| `restart-all-stops-training` | 9402 | 20 | 4.0, 15.6 | 0 | 1.35%, 1.35% | 100%, 81% | 6.7% |
| `slow-epoch-taken-for-pause` | 9401 | 18 | 8.8, 11.3 | 1 | 1.44%, 1.53% | 100%, 100% | 2.6% |
| `slow-epoch-taken-for-pause` | 9402 | 16 | 7.9, 13.4 | 0 | 1.42%, 1.61% | 100%, 100% | 2.6% |
| `uneven-links-with-joiners` | 9401 | 19 | 1.9, 5.4 | 2 | 1.55%, 1.55% | 100%, 100% | 17.5% |

Windows are shares of the model size, and the cap is 2%. P5 allows renewals only while no quorum is reachable.

The report does not check evictions of running nodes, so every removal from the registry was compared with the node's uptime in the history. Three honest nodes were
running when they were removed, all in `churn-outruns-eviction`. Each was leaving, and had no miss.

## Simulated campaigns

`python -m loom_mesh.testbed.simulator.campaign FAMILY --first-seed SEED`. Add 94000 to each seed in the table. The cap is 81,356 bytes, which `ordinary` does not check.

| Family | Finished at `be0254df` | At `f310a1b4` | Failed | Stopped unfinished | Epochs | Worst window in bytes |
|---|---|---|---|---|---|---|
| `consensus` | 1 to 9 | 10 to 13 | None | None | 440 | 51,932 |
| `home` | 1 to 10 | 12 | None | 11, 13 | 357 | 64,581 |
| `home_long_tasks` | 1 to 10 | None | 1, 4, 8 | 11 to 13 | 328 | 159,831 |
| `long_tasks` | 1 to 9 | 11, 12 | 4 | 10, 13 | 313 | 68,721 |
| `many_groups` | 2, 3, 5, 7 | None | None | 1, 4, 6, 8, 9, 10, 11, 12, 13 | 133 | 72,658 |
| `mixed` | 1 to 9 | 11, 12 | None | 10, 13 | 501 | 69,186 |
| `ordinary` | 1 to 9 | 10 to 13 | None | None | 895 | 79,923 |
| `outage` | 1 to 9 | 10 to 12 | None | 13 | 304 | 76,411 |
| `recovery` | 1 to 9 | 10, 11 | None | 12, 13 | 342 | 63,844 |
| `staggered` | 1 to 9 | 11 | None | 10, 12, 13 | 261 | 71,951 |

The 24 stopped seeds have no verdict. They ran at idle priority on a full machine, and some had received under a minute of CPU. `many_groups` 94001 and 94004 had received over five minutes.
A seed that stalls would take longer than the others, so the finished ones may be a favourable sample.

All four failures have tasks of 30 to 180 s, and ran at `be0254df`. None was traced beyond its first overrun, or repeated on the later commit.

| Seed | Merged; 90% is required | Worst window | First overrun |
|---|---|---|---|
| `long_tasks` 94004 | 88.6% | Within the cap | |
| `home_long_tasks` 94001 | 85.1% | 196% of the cap | 101,689 bytes in 729 s. The largest item is 32 kB of received headers and discarded datagrams |
| `home_long_tasks` 94004 | 81.5% | 196% | 136,616 bytes in 600 s, with 53 kB of that item and 27 kB of received chunk requests |
| `home_long_tasks` 94008 | Passed | 164% | 101,933 bytes in 620 s, with 39 kB of that item and 31 kB of sent `transport plain` |

They match two [known gaps](../docs/guarantees.md#known-gaps): the cap in epochs of over 90 s, and the merged share with tasks of minutes.

## Not run

- A third seed of any real scenario, and a second of `uneven-links-with-joiners` and `requesters_fail_views`.
- `benchmark-64.toml` and `benchmark-512.toml`, which were not part of this check.
- Seeds 14 to 24 of every family.

A mistake in the launch script cost six minutes, in which no new run could start.

## The scenario `requesters_fail_views`

It is not in `scenarios/`. At `ac03aa8`, its seed 41 used 2.91% and merged 75%.

```toml
node_count = 100
seed = 41
duration_epochs = 20
time_compression = 8
faults = [{ kind = "kill", at_epoch = 3, node_count = 12, duration_seconds = 2, disk = "new_identity" }]

[network]
uplink_sigma = 0.9
min_uplink_share = 0.2
loss_rate = 0.01

[hostile]
share = 0.05
behaviors = ["drain_servers"]
```
