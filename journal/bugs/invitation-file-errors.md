# An unreadable invitation file was not named

**Found by** an independent tester of the operator's tools.

**Symptom.** A UTF-16 file and a missing one both gave "found 0".

**Cause.** Invalid bytes were replaced, and a missing path was read as a line.

**Fix.** The errors name the encoding, or that the file must exist.

**Cost.** None.

**Test.** `tests/cli/test_migrate.py`.
