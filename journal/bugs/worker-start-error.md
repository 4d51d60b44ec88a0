# A mirror outage was reported as a lack of memory

**Found by** an independent tester of the connectors, whose mirror answered 503 while the workers of `loom verify` started.

**Cause.** An error in the initializer of a worker breaks the pool without naming its cause.

**Fix.** The first task repeats a failed start, and its error reaches the command.

**Test.** `test_worker_that_cannot_open_the_data_reports_the_cause` in `tests/audit/test_verify.py`.
