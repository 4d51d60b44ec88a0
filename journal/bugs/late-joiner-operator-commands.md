# A late joiner's directory was called corrupt

**Found by** an independent tester of recovery and another of the operator's tools.

**Symptom.** `migrate`, `invite`, `admit` and `steer submit` failed on a node that had joined from a snapshot.

**Cause.** They verified from the genesis, whose following entries such a node lacks.

**Fix.** They start from the first entry that the node has verified.

**Cost.** These commands trust the operator's own directory, but [no copy](operator-commands-trust-skips.md).

**Test.** `tests/cli/test_migrate.py`.
