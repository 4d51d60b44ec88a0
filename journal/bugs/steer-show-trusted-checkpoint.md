# `steer show` ignored a trusted checkpoint

**Found by** an independent tester of the operator's tools.

**Symptom.** It printed a foreign chain's keys with exit status 0.

**Cause.** The option was not passed on.

**Fix.** It is.

**Cost.** None.

**Test.** `tests/cli/test_migrate.py`.
