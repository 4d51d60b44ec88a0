# A mistyped key was removed

**Found by** an independent tester of steering.

**Symptom.** `steer remove` with one wrong digit exited 0, and banned nobody.

**Cause.** Only the length of the key was checked.

**Fix.** The key must be a point of the group, and `submit` names the account.

**Cost.** None.

**Test.** `tests/cli/test_migrate.py`.
