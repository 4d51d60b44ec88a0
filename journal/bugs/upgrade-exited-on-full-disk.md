# A full disk ended a node at the upgrade

**Found by** an independent tester, on real processes.

**Symptom.** The new release exited with "No space left on device", and stayed down after space was freed.

**Cause.** The migration ran outside the handlers for a full disk and for a mirror's outage.

**Fix.** It is repeated after either, with delays of up to 30 s, and `loom status` names the cause. A node that waits for the successor's start also tries its own weights again.

**Test.** `test_upgrade_outlasts_a_full_disk_or_an_outage` in `tests/cli/test_upgraded_genesis.py`.
