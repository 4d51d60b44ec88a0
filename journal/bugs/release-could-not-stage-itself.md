# The new release refused to stage itself

**Found by** an independent tester, on real processes.

**Symptom.** With the new environment activated, `loom stage` advised installing the release over the running one.

**Cause.** It compared with its own protocol instead of the node's.

**Fix.** The node's protocol follows from the version of its genesis, or from `runtime.json`.

**Test.** `test_release_stages_itself_for_a_node_of_an_earlier_protocol` in `tests/cli/test_stage.py`.
