# A successor forgot the state of its run

**Found by** an independent tester of recovery and another of the volunteer's tools.

**Symptom.** A migration at epoch 180 of 200 ended at loss 2.07, against 1.68. It gave steering to the admission key,
reverted steered settings, repeated 97% of the data, and let a finished run train on.

**Cause.** The genesis of a successor held only weights and accounts.

**Fix.** It now holds an `InheritedState`. A test lists every field of `ChainState` as inherited or reset, and another
compares random steering, churn and migrations with a model. On real processes, the same migration ended at 1.643 and a plain
restart at 1.668 (one run each).

**Cost.** `final_epoch` in `--config` now includes the trained epochs.

**Test.** `tests/chain/test_successor.py`.
