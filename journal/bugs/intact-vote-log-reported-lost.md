# A status called an intact vote log lost

**Found by** an independent tester of the core, after a restart of all nodes of which one stayed down.

**Cause.** The status took every reason not to sign for a lost log, the rollback check after a start included.

**Fix.** A node with a log says that it waits for that check.

**Test.** `test_intact_vote_log_is_not_reported_as_lost_after_a_restart_of_all_nodes` in `tests/node/test_status_reporter.py`.
