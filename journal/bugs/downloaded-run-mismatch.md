# A downloaded retired run was reported as a mismatch

**Found** after [the custody of retired runs](retired-run-custody.md) was added. `loom verify`, `export` and `credits` with
`--run-id` exited 1 on the directory of a node that joined after the migration, although its URL served that run.

**Cause.** Only runs with their own genesis file and store are opened from a directory. Any other run id counted as a mismatch.

**Fix.** For an ancestor of the directory's runs, the commands exit 2 and advise the node's URL. Since a later fix they do so only
if the node lacks the run's summary. Otherwise they read the downloaded epochs, together with the node's own store of that run. The
latest epoch is at least the continued one, so a node with a share of the run reports what it lacks, and never exports an earlier epoch.

**Test.** `tests/cli/test_downloaded_run.py`.
