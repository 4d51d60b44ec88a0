# A survivor that was catching up could not migrate

**Found by** an independent tester of the operator's tools. The only surviving node had downloaded later blocks than deltas. `loom migrate` called its store
corrupt, and no option continued the run.

**Cause.** A successor took its state and its weights from the same epoch, the last of the ledger. A node that has skipped to a snapshot cannot always recompute the missing deltas.

**Fix.** The error names both epochs. With `--discard-later-epochs`, the successor adopts the latest stored weights. Its state is still that of the last block,
because an earlier one would undo credit, bans and changes of keys. A node with only untrained weights is refused.

**Cost.** The discarded epochs still count as trained, as after any adoption.

**Test.** `test_survivor_whose_ledger_is_ahead_migrates_with_its_latest_weights` in `tests/cli/test_restored_sources.py`. On real processes, a survivor with
blocks up to 263 and weights of 260 migrated, and its successor trained and verified.

A tester of this fix found that a member with all weights, after following such a successor, kept the older weights when it replaced that
successor. A first fix returned to the old store after any adoption. The next tester showed that this discarded downloaded weights which were later than
the old store's. `migrate` now compares the epochs of the weights. The two `test_follower_*` tests in the same file show both cases.
