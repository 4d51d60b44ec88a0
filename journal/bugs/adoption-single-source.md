# An adoption never activated

**Found by** an independent tester of pruning and another of the operator's tools.

**Symptom.** Nodes with pruned deltas ignored `--url`, and nodes with all deltas failed when that URL was down.

**Cause.** Each node selected one source.

**Fix.** It tries the other after a failure.

**Cost.** None.

**Test.** `tests/node/test_steered_training.py`.
