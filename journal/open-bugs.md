# Open bugs

The [README](../README.md#known-issues) describes them. Each test here is a strict expected failure under `tests/`.

| Bug | Test file | A fix |
|---|---|---|
| An isolated quorum of disk snapshots forks | `consensus/test_rollback_check.py`, `cli/test_restored_keys.py` | [Is impossible](disk-snapshots.md) |
| Over half of the trusted keys forge a history; departures leave a hostile third | `chain/test_departure_trust.py` | [Needs the brief's bound](departure-rate.md) |
| Under churn, an old epoch has fewer than `f + 1` holders | `sync/test_repair.py` | [Exceeds the uplinks](delta-holders.md) up to 1,000 nodes |
| A leaver has no path to the remaining node | `sync/test_handover.py` | [Has no channel](handover-without-voters.md) |
| A removed node loses open credit | `chain/test_archived_credit.py`, `membership/test_removed_credit.py` | [Was not tried](removal-drops-open-credit.md) |
| An audit misses a forged slice late in an era | `audit/test_audit_replay.py` | [Failed twice](audit-misses-forged-slice.md) |
| A migration credits a member that has just crashed | `chain/test_archived_credit.py` | [Would lose other credit](migration-open-credit.md) |
| The cost of invalid signatures | `testbed/adversaries/test_adaptive.py` | [Failed](invalid-signature-cost.md) |
| A registry of two halts (seed 6319) | `testbed/simulator/test_ordinary_events.py` | [Was not tried](ordinary-events.md) |
| Quick churn; two of four leave; merging after a restart of all | `membership/test_open_halts.py` | [Failed](pauses-below-two-thirds.md) |
| Evictions on slow uplinks | `membership/test_slow_uplinks.py` | Needs more than such an uplink carries |
| Credit after a failed view | `membership/test_simulated_credit.py` | [Is open](credit-delay.md) |
| Runs and keys of 0.2.0 | `cli/test_protocol_1_run.py`, `learning/test_learner.py`, `cli/test_new_founders.py` | Would change frozen rules, or could fork |
| The cap in pauses, failed rounds and long tasks | `consensus/test_traffic_cap.py`, `consensus/test_liveness.py`, `testbed/simulator/test_timeline.py`, `testbed/simulator/test_campaign.py` | [Is open](cap-campaign.md) |

Of 96 new campaign seeds at an intermediate commit, none stalled, and eleven exceeded the cap, six of them in `home_long_tasks`.
Several tests of the cap pass by under 4 kB, so any change of the protocol can flip them.

## Without a test

- A successor does not follow a `store/` that is a Windows junction.
- `loom invite` refuses the data directory of the only public node while that awaits its history. Its URL works.
- Restores in quick succession can lose deltas, which nodes then recompute.
- With exactly a quorum and one honest public node, [single epochs take minutes](default-block.md).
- The overruns of the families `home`, `mixed` and `long_tasks` have no test of their own.
- [Remaining denial of service](remaining-denial-of-service.md) and [replays after a restart](replays-after-restart.md).

## Not measured

- [Replacing every node](replacing-every-node.md) three times in a mesh of 100.
- `benchmark-16.toml` on new seeds, the final checks of [the soak](soak.md), and the cause of its remaining rise in memory.
- 24 seeds per campaign family, 500 of `ordinary` on one commit, 4,000 simulated nodes, and the real scenarios of the cap.
- The cost in loss of [the smaller payload behind NAT](payload-behind-nat.md) and of [repeated shared batches](long-mirror-outage.md).
- A catch-up with the [archived tasks](archived-credit.md) of a long run.

## Leads

- Seen once each in a client record of 60,465 requests, which otherwise showed only [a restore that halted a mesh](abstention-not-shown.md)
  and the delay of credit:
  - A member behind NAT with an emptied store stayed 700 epochs behind, just before a block that adopted weights without `--url`. It never
    chose a later snapshot, and its status blamed the training data. See `_read_adopted_checkpoint` in `node/assembler.py`.
  - A node that was stopped on a full disk lost the credit of two merged tasks.
  - A request during a clean stop got status 500.
- On saturated cores, seven founders need over two minutes to hand 900 epochs to three newcomers.
- A downlink below the planned uplink rate causes repeated replies, which can keep a node behind.
- `loom verify URL` takes minutes on saturated cores. So did `loom invite` without a trusted checkpoint at a newcomer's URL, over four, after
  a mesh of five had been replaced twice in 2,200 epochs.
- A member that awaits its history does not declare that on the chain. A restore finds a successor's store only beside `store/`.
- Stalling auditors delay the end of a run.
- `merged_share` counts a merged update without a commitment as omitted, and `loom replay` refuses omitted updates that can earn credit.
- An audit of gossip slices holds every group's residual in memory.
- `loom steer remove` cannot name an expired account, which has only a hash. A removed key's later offence is not recorded.
- An absent member's tasks of protocol 1 may be lost in a migration just after the upgrade.
- A node that missed two migrations by 0.2.0 is told that the genesis is no successor.
- `prepare` skips a `.json` corpus without a text field if its first record exceeds 1 MiB. A whole input file can fall into the held-out tokens.

## Tests that a second reader found weaker

- `chain/test_departure_trust.py` allows exactly a third of hostile nodes after departures, who can halt but not fork. The
  strict bound stays an expected failure.
- The test of an absent node's credit checks its tasks up to its removal, and waits for its catch-up instead of a fixed epoch.
- The test of an old ticket hides an entry to force the skip, and that of a founder's own chain compares a later epoch.
- `test_killed_node_recovers` [waits for a lost vote log](recovery-test-precondition.md).
- The test of slow nodes [now has 30 epochs](slow-node-test.md), after a fix had flipped it. Its bound does not hold on every seed.
- An absent member's credit is tested once it returns, and the newcomer's alarm with a stubbed survey, beside one test of a real node.
- The expected failure for uneven links with joiners, seed 49, also merges only 79% of its updates. It merged 93% before these changes to
  the traffic; that is one selected seed, and whether they or the new draws cause it is unknown.
- The custody checker does not count a concurrent leaver that restarts. No campaign draws `request_slowdown`.
