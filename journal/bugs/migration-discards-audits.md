# A migration discarded audits without an alarm

**Found by** a developer who read the code. A successor inherited weights whose sampled audits were pending, dropped or failed, and
nothing said so.

**Cause.** Audits name epochs that only the old run stores, so a successor starts without them.

**Fix.** The `loom migrate` that creates a successor prints `AUDIT ALARM`, with the `loom verify` command that replays the old run.

**Open.** The successor's status and metrics do not repeat the alarm; that needs a field in the genesis. The audits of a run of
genesis version 2 are not reported.

**Test.** `tests/cli/test_migrate.py::test_migration_raises_an_alarm_for_pending_audits`.
