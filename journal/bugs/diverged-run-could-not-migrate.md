# `loom migrate` refused a diverged run of 0.1.0

**Found by** an independent tester.

**Symptom.** The run verified and exported, but its keys and credit could not be continued.

**Cause.** Its weights reached 1.8e9, and a checkpoint holds at most 1,023.

**Fix.** The migration saturates them, sets NaN to zero, and warns with their count.

**Cost.** The successor starts from other weights than the old run's last. That run still exports its own.

**Test.** `test_weights_of_a_diverged_run_are_saturated` in `tests/cli/test_released_runs.py`.
