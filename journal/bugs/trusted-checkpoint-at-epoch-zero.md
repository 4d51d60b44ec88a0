# Epoch 0 of a successor ignored the trusted checkpoint

**Found by** an independent tester of the clients. For the successor of a finished run, `verify`, `verify --model` and `export URL` exited
0 under a foreign `--trusted-checkpoint`.

**Cause.** The light client checks that option, and the genesis was read without one.

**Fix.** Every certified hash is read through a light client.

**Test.** `test_successor_of_a_finished_run_certifies_its_weights` in `tests/cli/test_migrate.py`.
