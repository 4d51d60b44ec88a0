# A failed `loom publish` deleted the mirror

**Found by** an independent tester, in [a fix](publish-retired-run.md) that no release has. A URL served a stranger's successor and no weights. The command deleted
every checkpoint, and then refused the real run.

**Cause.** It replaced the manifest before the download, and trusted any genesis that names the mirror's run as an ancestor.

**Fix.** Files have temporary names until all of them match the root. Only a successor that `--run-id` names, or that a local directory holds, replaces a run.

**Cost.** A scheduled command with a URL needs `--run-id` once after a migration. Publishing an epoch again needs disk space for a second copy meanwhile.

**Tests.** `test_false_weights_of_a_successor_change_no_file` and `test_successor_at_a_url_replaces_a_run_only_with_its_run_id` in `tests/cli/test_publish.py`.
