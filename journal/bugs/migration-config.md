# `migrate --config` damaged the model

**Found by** an independent tester of recovery.

**Symptom.** Another `pipeline_depth` wrote weights that no node could read. Other data, or none, replaced the tokenizer.

**Cause.** The command compared only the model, and the checkpoint encoder checked no shape.

**Fix.** Forecasts are resized, shapes are checked, and the snapshot is read back before the switch. `init`, `steer` and
`migrate` share their checks of data, and a missing `[data]` table keeps the old data.

**Cost.** One more read of the weights.

**Test.** `tests/cli/test_migrate.py`.
