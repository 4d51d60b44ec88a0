# A few founders activated an inherited upgrade

**Found by** an independent tester, on real processes.

**Symptom.** After `loom migrate --members`, two staged founders ended the successor before any volunteer had followed.

**Cause.** They were 85% of the new registry.

**Fix.** A successor with fewer founders than the old registry withdraws a pending upgrade, and says so.

**Cost.** The operator submits it again.

**Test.** `test_few_founders_do_not_inherit_a_pending_upgrade` in `tests/cli/test_second_migration.py`.
