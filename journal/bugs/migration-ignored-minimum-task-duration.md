# `loom migrate --config` ignored `min_task_seconds`

**Found by** an independent tester, on real processes.

**Symptom.** The successor kept tasks of 0.555 s, where `loom init` derived 5 s from the same file.

**Cause.** Two lists named the durations: one decided whether the file sets a task size, and the other what to overwrite. The first lacked this name.

**Fix.** There is one list.

**Test.** `test_configured_minimum_task_duration_takes_effect` in `tests/cli/test_second_migration.py`.
