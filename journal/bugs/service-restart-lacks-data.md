# A service could not restart a node with local data

Found by an independent tester of the volunteers' tools. After a join with `--training-data`, a plain `loom node` exited
with 2.

**Cause.** The option was not stored.

**Fix.** A successful start stores it in `training-data.json`, which `node` and `doctor` read. Cost: a mirror's password
is now on disk, with mode 600.

**Test.** `test_restart_uses_the_training_data_of_the_last_successful_start` in `tests/cli/test_node_service.py`.
