# `loom doctor` refused the options that `loom node` accepts

**Found by** an independent tester.

**Symptom.** With a deleted `--invitation`, `--ticket` or `--genesis` file, the doctor failed for a directory whose node starts.

**Cause.** Only `loom node` fell back on the stored copies.

**Fix.** Both use `omit_deleted_inputs`.

**Test.** `test_restart_needs_no_file_of_the_first_start` in `tests/cli/test_repeated_options.py`.
