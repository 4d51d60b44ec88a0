# `prepare corpus/*` trained on `validation_matched/`

**Found by** an [independent tester](../checks-of-protocol-4.md).

**Symptom.** Once the shell had expanded the inputs, evaluation splits with a suffix were stored beside `train/`, without a notice. `prepare corpus` excluded them.

**Cause.** A directory above an input named a split only if a training split had the same suffix.

**Fix.** Every directory beside a plain `train` counts too.

**Test.** The cases with `test_matched` and `dev-clean` in `tests/cli/test_data_splits.py`.
