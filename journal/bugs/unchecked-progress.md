# The checker passed a run without updates

**Found by** an independent tester of the volunteers' tools. The mirror failed for good in epoch 1, and `loom cluster run` exited with 0.

**Cause.** Epochs with many unavailable nodes do not count, and a verdict on no epochs was a pass.

**Fix.** If the counted epochs are under half of the run and do not include its last ten, over half of all updates must have merged.
Otherwise the verdict is the failure "not checked".

**Test.** `test_run_whose_faults_excuse_most_epochs_must_recover` in `tests/testbed/checker/test_progress.py`.
