# Members were refused after a migration

**Found by** an independent tester of recovery.

**Symptom.** A founder of the old run had no ticket, and after a second migration no ticket was accepted.

**Cause.** The check at the start of a node ignored inherited accounts, and knew one predecessor.

**Fix.** An account or a seat in the genesis admits a key, and the genesis lists all earlier run ids.

**Cost.** 32 bytes for each earlier run.

**Test.** `tests/cli/test_migrate.py`.
