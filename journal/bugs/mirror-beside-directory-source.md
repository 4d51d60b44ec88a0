# A given mirror stopped a run with a directory source

**Found by** an independent tester of the fixes.

**Symptom.** After steering from a directory to shards, `--training-data` with both made `node` and `verify` fail.

**Cause.** Every given location had to suit every source.

**Fix.** A directory source ignores the mirrors among several locations.

**Test.** `test_mirror_of_steered_data_does_not_hide_a_directory_source` in `tests/learning/data/test_shards.py`.
