# A migration lost pruned checkpoints

**Found by** an independent tester of pruning.

**Symptom.** After 40 of 100 nodes had migrated, none could export epoch 80 of the old run.

**Cause.** Nodes serve only their current run, and only the API recomputed missing deltas.

**Fix.** `export` and `migrate` recompute them from the ledger of a directory, into temporary files.

**Cost.** It repeats the training of all groups for those epochs, and needs the ledger entries.

**Test.** `tests/cli/test_migrate.py`.
