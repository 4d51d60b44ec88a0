# Open bugs

The [README](../README.md#known-issues) describes them. Each test here is a strict expected failure under `tests/`.

| Bug | Test file |
|---|---|
| An isolated quorum of disk snapshots forks | `consensus/test_rollback_check.py`, `cli/test_restored_keys.py` |
| Over half of the trusted keys forge a history; departures leave a hostile third | `chain/test_departure_trust.py` |
| Deltas beyond the disk limit have fewer than `f + 1` holders | `sync/test_repair.py` |
| A long retired run of 0.1.0 is not copied | `sync/test_retired_runs.py` |
| A member that is absent at the end loses credit | `chain/test_result_proofs.py` |
| An audit misses a forged slice late in an era | `audit/test_audit_replay.py` |
| Many late founders train on checkpoint 0 | `sync/test_first_start.py` |
| The cost of invalid signatures | `testbed/adversaries/test_adaptive.py` |
| A divergence before a node's first start | `api/test_monitor.py` |
| Quick churn; two of four leave; symmetric NATs without a public node; a restart of all | `membership/test_open_halts.py` |
| A migration forgets a very recent address | `cli/test_second_migration.py` |
| A long mirror outage | `learning/test_learner.py` |
| Evictions on slow uplinks | `membership/test_slow_uplinks.py` |
| The cap and the merged share with long tasks behind NAT | `testbed/simulator/test_campaign.py` |
| The cap in pauses and failed rounds | `consensus/test_traffic_cap.py`, `consensus/test_liveness.py`, `testbed/simulator/test_timeline.py` |

Of 42 new campaign seeds, none stalled, and four exceeded the cap: one of four each in `mixed`, `home` and `home_long_tasks`
(93, 85 and 206 kB), and the only one of `many_groups` (87 kB). Four older seeds with 180 s tasks all exceed it, three of them
merge only 55 to 86%, and seed 200010 did not finish. All are simulated, at intermediate commits.

Seed 22 of `outage` is [a regression](replays-await-evidence.md).

## Without a test

- A successor does not follow a `store/` that is a mount point. A downloaded retired run opens only by URL.
- Retired runs whose parts are too large for the successor's cap, and open credit that later absentees displace.
- The open seeds of [ordinary events](ordinary-events.md), in which a node keeps lagging.
- A second migration from a node that is ahead voids the tickets of the replaced successor.
- An invitation can name crashed founders. A departed node of 0.2.0 in a registry of four delays `steer upgrade`.
- [Remaining denial of service](remaining-denial-of-service.md) and [replays after a restart](replays-after-restart.md).

## Not measured

- [Replacing every node](replacing-every-node.md): 100 nodes were replaced once, not three times, and only the run of five was verified.
- The soak ran for 45 minutes, without its final checks, and its median memory rose from 34 to 43 MB.
- 24 seeds per campaign family, 4,000 simulated nodes, and the real scenarios of the cap.

## Leads

- Deferred departures can outlast the reserve of `--daily-traffic`. With 16 of 20 nodes at that limit, one of two runs halted.
- The chain's pace recovers slowly after a steered pause or a much larger task.
- Recorded fault runs show credit that arrives after more than five epochs, and a few statuses without a stall reason.
- `loom verify URL` took minutes on saturated cores. With stalling auditors, a run of 130 epochs needed 129 more blocks.
- A stopped node in a registry of four stays an auditor (from the code).
- A slow but correct mirror is never left. A whole input file can fall into the held-out tokens.

## Tests that a second reader found weaker

- `chain/test_departure_trust.py` allows exactly a third of hostile nodes after departures, who can halt but not fork. The
  strict bound stays an expected failure.
- The test of an absent node's credit checks its tasks up to its removal, and waits for its catch-up instead of a fixed epoch.
- The test of an old ticket hides an entry to force the skip, and that of a founder's own chain compares a later epoch.
- `test_killed_node_recovers` [waits for a lost vote log](recovery-test-precondition.md).
