# Changes were reported as done

**Found by** an independent tester of steering.

**Symptom.** `submit` exited 0 for a change that lost to another in the same block, was scheduled after the end, or revoked a
used invitation. On a finished run, it waited for its timeout.

**Cause.** It checked only that some block held the change.

**Fix.** `chain/steering_outcome.py` checks the change before the submission, and again at the block that used its number.

**Cost.** None.

**Test.** `tests/chain/test_steering.py`.
