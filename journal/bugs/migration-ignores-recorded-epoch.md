# A migration dropped epochs that its directory recorded

**Found by** an independent tester of the operator's tools, with an unmounted `store/` and with a damaged write-ahead log.
`loom migrate` continued from an earlier epoch, and exited 0.

**Cause.** Either fault leaves a consistent, older database. `known-mesh.json` and the vote log's mirror were checked only against epoch 0.

**Fix.** If they show two or more later epochs, the command refuses unless `--discard-later-epochs` is passed. It warns about one,
which a plain crash can cause.

**Test.** `test_migration_refuses_a_store_that_lacks_recorded_epochs` in `tests/cli/test_second_migration.py`.
