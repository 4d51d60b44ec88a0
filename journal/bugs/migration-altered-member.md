# A migration accepted an altered member file

**Found by** an independent tester of the operator's tools.

**Symptom.** With one wrong character in a transport key, the successor never started.

**Cause.** The possession proof of any inherited key was skipped.

**Fix.** It is skipped only for founders from a version 2 registry, which have none.

**Cost.** None.

**Test.** `tests/cli/test_migrate.py`.
