# A diverged run of 0.1.0 was called invalid

**Found by** an independent tester of volunteers' machines.

**Symptom.** `verify` exited 1 at epoch 2 of a run that 0.1.0 verifies.

**Cause.** A basis overflows there. The results of 0.1.0 after an overflow depend on the backend, and the current ones differ ([defined results](../defined-results.md)).

| Attempt, on the stored run and eight new ones with high rates | Outcome |
|---|---|
| The NumPy backend of 0.1.0 | That release itself fails the stored run with it |
| Model only the matrix products of its CPU kernels | Replays the stored run, but one of the first six new ones |
| Its CPU kernels, unchanged | Replay the other five, but are 100 kB of near copies |
| **A NumPy model of their products, sums and maxima** | Replays all nine |

**Fix.** After a mismatch, the replay repeats the step with that model, and keeps it. The kernels took their codes from the bits of
infinities and NaNs, lost a NaN in a maximum depending on its lane, and let sums wrap around in blocks of 16 rows.

**Cost.** Epochs after an overflow replay at the speed of NumPy. An overflow on a GPU or another processor is not modelled, and the
attention kernel only by its parts. A mismatch after an overflow therefore gives exit status 2, not 1, and names the usable epochs.

**Tests.** `test_verify_replays_an_overflow` and `test_overflow_is_not_reported_as_a_mismatch` in `tests/cli/test_released_runs.py`.
