# Invitations named the retired run

**Found by** an independent tester of recovery.

**Symptom.** After a migration, `invite` exited 0 and the volunteer waited forever.

**Cause.** The old `genesis.json` beside the admission key selected the retired run.

**Fix.** `invite`, `admit` and `steer` refuse a run that their source has migrated, and `migrate` names the file to replace.
They do not follow the successor, because a source could invent one.

**Cost.** None.

**Test.** `tests/cli/test_migrate.py`.
