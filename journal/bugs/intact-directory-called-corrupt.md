# Commands called an intact directory corrupt

**Found by** an independent tester. After an observer had skipped epochs in which founders left, `loom credits` and `loom export` exited 1 on its directory.

**Cause.** The proof that links the skip to the genesis lacked a node of the history tree. Only a missing entry counted as absent data. An observer's store also
had no marker, so it was never trusted as local.

**Fix.** An absent blob gives status 2 and the advice to pass `--trusted-checkpoint`. An observer marks its store as a member does.

**Cost.** None.

**Tests.** `test_absent_node_of_the_history_tree_is_no_failed_check` in `tests/cli/test_own_directory.py`, and the test of the process in
`tests/cli/test_observe.py`.
