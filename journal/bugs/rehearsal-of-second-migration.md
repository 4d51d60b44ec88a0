# The rehearsal of a second migration forked the successor

**Found by** an independent tester of the fixes.

**Symptom.** On a copy of an unstarted successor, `loom migrate --members` kept the run id and advised `--first-start`. Two
chains then verified under one id.

**Cause.** An earlier fix took equal founders and settings for a repetition, in any directory.

**Fix.** A migration stores a hash of the host name and the path. Only there does the same command keep the run id.

**Test.** `test_rehearsal_on_a_copy_of_an_unstarted_successor_has_another_run_id` in `tests/cli/test_second_migration.py`.
