# One ticket replaced another

**Found by** an independent tester of the operator's tools.

**Symptom.** `member.json.1` and `member.json.2` got the same ticket file.

**Cause.** Any last suffix was replaced.

**Fix.** Only `.json` is.

**Cost.** None.

**Test.** `tests/cli/test_migrate.py`.
