# An upgrade dropped a raised audit alarm

**Found by** an independent tester, by reading the code.

**Symptom.** The successor showed no alarm, although it continued from the same weights. `loom migrate` printed the alarm once.

**Cause.** The audit state names epochs of the old run, so a successor started with an empty one.

**Fix.** `Predecessor.audit_alarms` holds the alarms of all earlier runs, each with its run id. The status, the metrics, the dashboard and `loom migrate` show them.

**Cost.** An alarm of 0.4.0 for a missing verdict stays too, although a slow auditor may have caused it. The chain cannot tell those apart.

**Test.** `test_audit_alarms_survive_every_later_successor` in `tests/cli/test_upgraded_genesis.py`.
