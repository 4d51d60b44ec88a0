# Nodes could not use a copy of steered data

**Found by** an independent tester of steering.

**Symptom.** Every task failed on the operator's path, although each node had a copy.

**Cause.** `--training-data` replaced only the location in the genesis.

**Fix.** The option can be repeated, and the content hash selects the location.

**Cost.** With several locations, each manifest or source directory is read once more.

**Test.** `tests/node/test_steered_training.py`.
