# An outdated directory warned only after 30 minutes

**Found by** an independent tester.

**Symptom.** A command on the directory of a stopped node gave its last stored epoch as the latest one, without a warning.

**Cause.** The threshold allowed for a running node with long epochs, and applied to a stopped node too.

**Fix.** If no node runs in the directory, the warning follows after two minutes.

**Limit.** Before that, and for 30 minutes on a node that is cut off, the answer is still that of the stored epoch, since no peer is asked.

**Test.** `test_latest_epoch_of_an_idle_directory_has_a_warning` in `tests/cli/test_partial_answers.py`.
