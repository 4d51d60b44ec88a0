# Unreadable data stopped an auditor for good

**Found by** an independent tester of steering: long after a change to unreadable data was corrected, 0 audits passed and 14
were dropped, without an alarm.

**Cause.** The job was retried without end, also after its case had expired, and an auditor runs one job at a time. It
replayed tasks that no node had run.

**Fix.** A replay ends with the case's last merged update. After an error, the auditor logs `audit_error`, continues with
its next case, and retries with a doubling delay. A dropped case raises an alarm in `loom status`, the dashboard and
`loom_audit_alarms`.

The control with readable data still dropped most cases on a loaded machine (eras of 8 epochs of 0.2 s, every run sampled).
A log of each replay showed idle gaps of several epochs between cases, and verdicts that missed the deadline of 16 epochs, so
that a new draw repeated the work. An auditor now starts its next case at once, and under protocol 2 two auditors have at least 32 epochs.

**Test.** `test_case_with_unreadable_data_raises_an_alarm_and_blocks_no_later_case` in `tests/node/test_core_audits.py`.
