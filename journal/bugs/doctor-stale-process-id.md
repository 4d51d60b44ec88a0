# `loom doctor` trusted a stale process id

Found by an independent tester of the operator's tools, from the code. It would skip checks after a crash.

**Cause.** Another process can have the id in `runtime.json`.

**Fix.** It tests the directory's lock.

**Test.** `test_doctor_does_not_trust_the_process_id_of_a_killed_node` in `tests/cli/test_node_service.py`.
