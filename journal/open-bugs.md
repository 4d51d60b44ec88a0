# Open bugs

The [README](../README.md#known-issues) describes them. Each test here is a strict expected failure under `tests/`.

| Bug | Test file |
|---|---|
| Disk snapshots and stores of 0.2.0 are not recognized as copies | `cli/test_restored_keys.py` |
| Departed keys forge a history; departures have no rate limit | `chain/test_departure_trust.py` |
| Old deltas of a large mesh have fewer than `f + 1` holders | `sync/test_repair.py` |
| No node serves a retired run | `cli/test_migrate.py` |
| A credit period expires while its member is offline | `membership/test_simulated_credit.py` |
| An audit misses a forged slice of a gossip round | `audit/test_audit_replay.py` |
| Stale bases in the first epochs | `sync/test_pace.py`, `sync/test_first_start.py` |
| An overflow of 0.1.0 does not replay | `cli/test_released_runs.py` |
| Late double votes | `consensus/test_double_votes.py` |
| Replays of unregistered keys; exhausted lookups | `network/test_invalid_traffic.py` |
| A Join takes another's transport key | `chain/test_transport_key_possession.py` |
| The cost of invalid signatures | `testbed/adversaries/test_adaptive.py` |
| A divergence before a node's first start | `api/test_monitor.py` |
| `doctor` and used invitations | `cli/test_node_commands.py` |
| Long tasks behind NAT stall | `testbed/simulator/test_campaign.py` |
| A newcomer cannot replace the last public node | `membership/test_departure_liveness.py` |
| A long mirror outage | `learning/test_learner.py` |
| A returning node of 0.2.0 does not exit | `cli/test_protocol_1_run.py` |
| A moved store counts as a copy after an interrupted start | `cli/test_own_directory.py` |
| The cap in pauses and failed rounds | `consensus/test_traffic_cap.py`, `testbed/simulator/test_timeline.py` |

Of `home_long_tasks` seeds 200000 to 200005, one stalls, another merges 63%, and four exceed the cap, by up to 2.6 times
(simulated).

## Without a test

- **A regression:** in a run that 0.2.0 created, with its larger payload, a node behind a symmetric NAT with one public node stayed 3 to
  24 epochs behind for 300 epochs. Under 0.2.0 it caught up in 160. Only real processes show it; see [the partial fix](sole-server-limit.md).
- Meshes that shrink under churn, lagging nodes in the soak, evictions on slow links, slow recovery after a restart of all
  nodes, timed release of withheld certificates, congestion control's goals and the estimates of `loom plan` were not worked on.
- A running node of 0.2.0 can exit with a decoding error, because the first block of protocol 2 holds a new operation.
- `migrate`, `admit` and `steer` trust the point to which a directory has skipped (from the code).
- The chain has no rule against joins of nodes that cannot vote yet.
- [Remaining denial of service](remaining-denial-of-service.md) and [replays after a restart](replays-after-restart.md).

## Leads

- The demo needs 17 blocks after its last task to finish, and six of them followed a failed view.
- Newcomers of a fast sole founder stayed unregistered for about 400 epochs, also under 0.2.0.
- After a restart, the status can say that the node did not run a task that it had computed.
- A mesh that pauses for lack of a public node may still say that no action is needed.
- The export of a finished successor from a URL has no certificate, and `verify URL` exits 2 there.
- Audits were dropped, with an alarm, on saturated cores with `audit_fraction = 1`.
- A slow but correct mirror is never left. A whole input file can fall into the held-out tokens.
- `test_crashes_and_a_lost_disk_cause_no_double_vote[0]` counted too few votes at one intermediate commit.

## Tests that a second reader found weaker

- The cost of invalid signatures must stay under 30%; its bound of 5% is now an expected failure.
- The tests of failing views use the smaller default payload, so they no longer cover that of 0.2.0.
- The test of a crashing migration no longer shows that a repetition keeps the run id, and that of a lost quorum no longer
  covers a founder without a vote log.
