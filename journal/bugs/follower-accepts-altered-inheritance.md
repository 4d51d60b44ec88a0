# A follower accepted a successor that contradicted its own store

**Found by** an [independent tester](../checks-of-protocol-4.md).

**Symptom.** `loom migrate --genesis` followed an edited successor with other credit, another last block and other weights, and said that the members kept their credit.

**Cause.** It compared no accounts. Another block hash raised the same error as a missing epoch, which it ignored together with the check of the weights.

**Fix.** If the store has the continued epoch, the follower derives the inheritance itself, and compares the block, the bans and the credit. Credit may differ by a key's open tasks, since either side
can hold late proofs that the other lacks. A node without that epoch still has to trust the run id.

**Test.** `test_follower_refuses_an_inheritance_that_contradicts_its_store` in `tests/cli/test_migrate.py`.
