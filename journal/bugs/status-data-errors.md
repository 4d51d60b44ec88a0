# The status misreported mirror outages

Found by an independent tester of the clients. Nodes that waited for a shared batch blamed absent volunteers. In a
paused run, the error outlasted the outage.

**Cause.** Jobs were retried silently, and only a finished task cleared the error.

**Fix.** A waiting job is the stall reason. A task's error ends when no task is open. A node still cannot vote without
the shared batches.

**Test.** `test_missing_shared_batch_is_the_stall_reason`, `test_data_error_ends_with_the_last_task` in
`tests/node/test_status_reporter.py`.
