# The first upgraded node of a successor run ignored `--hours`

**Found by** an independent tester of the operator's tools.

**Symptom.** While its peers ran release 0.2.0, the node was still working 80 epochs after the end of its hours.

**Cause.** It waited without a bound to [hand over the retired run](retired-run-custody.md), which 0.2.0 cannot take.

**Fix.** A pause that the node's own limits start skips that wait, because the node keeps its store and resumes by itself. It warns that the
directory must be kept. After a signal, it still waits for an updated peer or a second signal, since its owner may delete the only copy.

**Open.** The wait after a signal has no bound. No fix keeps the data: release 0.2.0 has no message with which it stores a retired run or
reports that it holds one, so a clean exit could leave the only copy in a directory that its owner deletes.
`test_first_upgraded_node_of_a_successor_leaves_beside_outdated_nodes` in `tests/sync/test_retired_runs.py` is an expected failure.

**Result.** On real processes, the tester's script paused after 16 epochs.

**Test.** `test_only_a_scheduled_pause_skips_the_wait_for_an_updated_peer` in `tests/cli/test_node_service.py`.
