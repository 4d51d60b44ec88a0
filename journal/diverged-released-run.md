# A diverged run of 0.1.0 was called invalid

**Found by** an independent tester of volunteers' machines.

**Symptom.** `verify` exited 1 at epoch 2 of a run that 0.1.0 verifies.

**Cause.** A basis overflows there. The results of 0.1.0 after an overflow depend on the backend, and the current ones differ ([defined results](defined-results.md)).

**Fix.** Partial. If a checkpoint that does not match holds a value that is not finite, the command exits 2, names the overflow and the usable epochs. Replaying that epoch would need the CPU kernels of 0.1.0, and was not tried. An overflow that shows first in an update still exits 1.

**Cost.** A forged root in such an epoch gives exit status 2, not 1.

**Tests.** `test_overflow_is_not_reported_as_a_mismatch` and the expected failure `test_verify_replays_an_overflow` in `tests/cli/test_released_runs.py`.
