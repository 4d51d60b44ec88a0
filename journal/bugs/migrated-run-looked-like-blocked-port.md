# A migrated run looked like a blocked port

**Found by** an independent tester.

**Symptom.** A node with an invitation from before a migration reported only that no peer had answered.

**Cause.** Runs share no session keys, and only an upgrade left records that a node of another run can ask for.

**Fix.** A node answers that an ancestor of its run has a successor, and the stalled node's status says so. The answer has no proof, so it names no run id and refers to the operator.

**Cost.** One more datagram per round of a stalled node.

**Test.** `test_stalled_node_learns_that_a_migration_has_continued_its_run` in `tests/node/test_upgrade_watcher.py`.
