# A downloaded retired run was reported as a mismatch

**Found** after [the custody of retired runs](retired-run-custody.md) was added. `loom verify`, `export` and `credits` with
`--run-id` exited 1 on the directory of a node that joined after the migration, although its URL served that run.

**Cause.** Only runs with their own genesis file and store are opened from a directory. Any other run id counted as a mismatch.

**Fix.** For an ancestor of the directory's runs, the commands exit 2 and advise the node's URL. They still do not read the
downloaded epochs, which are generally only a share of the run.

**Test.** `tests/cli/test_downloaded_run.py`.
