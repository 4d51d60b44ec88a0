# Deferred departures outlasted the reserve of `--daily-traffic`

**Found by** an independent tester of the departure fixes.

**Symptom.** 16 of 20 real nodes reached the same limit together, and one of two runs halted until midnight.

**Cause.** A registered leaver that stops may remove the quorum, and three waits could outlast the time that it had.

| Wait | Fix |
|---|---|
| [The limit on the departure rate](departure-rate.md) defers the last leavers for 17 epochs per step to 30%. The reserve was 16 caps | The reserve adds one cap for each such epoch, for the largest registry of the day |
| The handover preceded the departure, and can take any time | With ten caps left besides those, the node departs, and continues the handover unregistered |
| Every leaver, also one of `--hours` or Ctrl-C, stopped after 48 deferred epochs. From 240 nodes on, the steps take longer | Those epochs are added to the timeout |

Running past the limit while the quorum needs the vote was rejected: it breaks the volunteer's limit. So was a reserve by the
node's rank among the leavers, since a late departure is deferred whatever its rank.

**Cost.** A node starts to leave 17 caps earlier from 20 registered nodes on, 34 from 70, and 85 at 4,000. If its limit is below
the reserve, it leaves once it has caught up, and says why. It still stops at the limit if an epoch costs more than a cap, and the mesh may then pause.

**Tests.** `tests/membership/test_departure_reserve.py`, and `test_departure_steps_reserve_traffic_for_a_deferral` in
`tests/cli/test_node_service.py`.
