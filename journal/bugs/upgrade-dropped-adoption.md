# An upgrade silently dropped a scheduled adoption

**Found by** an independent tester, on real processes.

**Symptom.** The successor applied a `train` change that was scheduled for the same epoch, and continued from the weights that were to be abandoned.

**Cause.** No block of a successor can name an old epoch, and the upgrade performed only an adoption that was already activated. `loom migrate` performed it at once, but left the
training changes at their epochs, so the adopted weights first trained with the old settings.

**Fix.** The successor starts from the adopted weights if the founders that hold them and have no misses are a quorum and include a public node. Scheduled training changes advance
by the skipped epochs, whose training the adoption would have discarded. The chain delays an upgrade until that holds. 0.4.0 does not, so its successor may have to withdraw
the adoption: the genesis records that, each node logs it, and `loom steer show` prints it.

Holding the upgrade until the adoption's own epoch was rejected: that wait has no bound, and 0.4.0 would not follow it.

**Cost.** An adoption whose weights nobody can obtain delays an upgrade until another adoption replaces it. `loom steer show` names that cause.

**Test.** `tests/cli/test_upgraded_genesis.py`, and `test_upgrade_waits_for_the_weights_of_a_scheduled_adoption` in `tests/chain/test_steering.py`.
