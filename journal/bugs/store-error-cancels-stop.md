# A disk error cancelled a stop

**Found by** an independent tester of the core.

**Symptom.** After one failed `fsync` during its departure, the node stayed registered and never exited.

**Cause.** Reopening the store created a new core, which knew of no stop request.

**Fix.** The new core continues the departure. A second failure ends the process.

**Test.** `test_damaged_store_does_not_cancel_a_stop` in `tests/node/test_runtime.py`.
