# One corrupt download of the initial weights ended a node

**Found by** an independent tester of clients and connectors.

**Symptom.** A flipped bit in one response made a starting node exit.

**Cause.** Only the whole file has a hash, which was checked outside the retries.

**Fix.** Each mirror gets three attempts. After that the start fails with both hashes, so that a wrong file is not
downloaded forever.

**Test.** `test_corrupt_download_of_the_initial_weights_is_repeated` in `tests/learning/data/test_shards.py`.
