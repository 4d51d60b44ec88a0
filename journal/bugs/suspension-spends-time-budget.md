# A suspension blocked old epochs

**Found by** an independent tester of clients and connectors, as a lead; only a unit test showed it.

**Symptom.** After a pause of the process during a replay, requests for old weights waited four times as long as the pause.

**Cause.** The time budget charged wall time.

**Fix.** A job is charged at most its processor time or a minute, whichever is more.

**Test.** `test_suspension_during_a_job_does_not_block_old_epochs_for_hours` in `tests/api/test_old_epoch_requests.py`.
