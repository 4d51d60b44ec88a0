# A run finished before its adoption

**Found by** an independent tester of steering.

**Symptom.** `steer show` listed the adoption as done, and `export` gave the weights that it should have replaced.

**Cause.** The end of the run ignored adoptions.

**Fix.** Under protocol 2, a run waits for an adoption that is activated, or that lacks only ready nodes.

**Cost.** A run whose nodes never get the weights finalizes empty blocks until another adoption replaces it.

**Test.** `tests/chain/test_steering.py`.
