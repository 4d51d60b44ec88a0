# Exports of migrated runs could not be verified

**Found by** a developer, from the code.

| Symptom | Cause | Fix |
|---|---|---|
| The successor of a finished run gave an export without a certificate; `loom verify URL` and `MeshClient.fetch_weights` failed | It never gets a block, and clients took a weights root only from a block | They take that of epoch 0 from the successor's genesis, which the run id covers |
| `loom verify DIR --model` reported a correct export from before a migration as a mismatch | It compared the export with the directory's latest run | It selects the certificate's run if the directory holds it. For a URL, it names the `--run-id` |

**Tests.** In `tests/cli/test_migrate.py`: `test_successor_of_a_finished_run_certifies_its_weights` and `test_export_still_verifies_after_a_migration`.
