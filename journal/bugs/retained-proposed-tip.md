# A failed proposal could serve as a base

**Found by** an independent tester of the core, by reading the code. It was not seen on real processes.

**Cause.** The trainer kept a proposed tip until the finalized one of that epoch replaced it. A snapshot of a later epoch skipped that step.
A task on the wrong base would yield a false result, which bans the key.

**Fix.** Every new tip drops the proposed one. The cost is that a task on the skipped epoch needs a replay, or is left out.

**Test.** `test_proposed_tip_is_no_base_after_a_snapshot_has_skipped_its_epoch` in `tests/node/test_trainer.py`.
