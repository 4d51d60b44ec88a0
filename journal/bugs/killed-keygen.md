# A killed `keygen` or `init` could not be repeated

**Found by** an independent tester of the operator's tools, who killed both at their first rename. An empty key file remained, which every
command refused to replace or to read.

**Cause.** A regression: [exclusive creation](concurrent-keygen.md) reserved the name with an empty file before the rename.

**Fix.** The test for the file and the rename happen under a lock, which ends with the process. Taking an empty file for an absent one
was rejected: a concurrent creation looks the same.

**Test.** `tests/storage/test_files.py`.
