# Verification needed data that no update had used

**Found by** an independent tester of steering.

**Symptom.** After a change to unreadable data and its correction, `verify` exited 2 on a valid chain.

**Cause.** It replayed every group in every epoch, also tasks whose residual a reset had discarded.

**Fix.** A task is replayed only if its group has a merged update before its next reset. `replay` and the recomputation of deltas skip the tasks before a reset too.

**Cost.** None.

**Tests.** `test_tasks_that_a_reset_discarded_are_not_replayed` in `tests/audit/test_verify.py`.
