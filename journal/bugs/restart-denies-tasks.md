# After a restart, the status denied computed tasks

**Found by** an independent tester of the core.

**Symptom.** It said that the node did not run two or three tasks that it had finished.

**Cause.** The credit log started empty, although the results are stored.

**Fix.** It starts with the stored results.

**Test.** `test_restarted_node_does_not_deny_a_task_that_it_computed` in `tests/node/test_status_reporter.py`.
