# Slow or absent auditors raised a permanent alarm

**Found by** an independent tester: one of six honest nodes ran with `--cpu-share 0.01`, and every node showed `AUDIT ALARM` for updates that two outsiders had found valid. Another tester got it from over 32 pending cases.
Churn in a jury after a false accusation had the same effect (calculated).

**Cause.** A missed deadline discarded the valid verdict and drew a new pair, and the third miss was an alarm. A late auditor restarted its replay to raise its priority. An auditor never fetched the bases that it lacked.

**Fix (protocol 4).** [A case without evidence ends in a notice](../audit-alarms.md), also in the output of `loom migrate`. A pair keeps its verdicts and gets further auditors, and later juries are larger. Each job replays one task,
so the priority changes without a restart. An auditor requests missing entries and deltas, or the snapshot before its first base if that is smaller. The delay after unreadable data ends at 16 blocks.

**Cost.** `loom_audit_alarms` no longer counts undecided audits. A newcomer that audits can download a snapshot.

**Tests.** `tests/chain/test_audit_alarms.py`; `test_replay_that_becomes_late_repeats_no_task` and `test_auditor_fetches_the_bases_that_precede_its_registration` in `tests/node/test_core_audits.py`.
