# A migration performed an adoption that its run never reached

**Found by** an [independent tester](../checks-of-protocol-4.md).

**Symptom.** A run finished at epoch 56, before a scheduled adoption of epoch 16. After `loom migrate`, the successor's model and the default export had the weights of epoch 16.

**Cause.** No block of a successor can name an old epoch, so a migration performs any scheduled adoption at once. It did not ask whether the run would have.

**Fix.** A migration or an upgrade withdraws the adoption, and says so, if the run has finished or if `loom steer show` would call it futile in the successor.

**Test.** `test_migration_withdraws_an_adoption_after_the_end_of_training` in `tests/cli/test_migrate.py`.
