# An upgraded directory ignored `--run-id`

**Found by** an [independent tester](../checks-of-protocol-4.md).

**Symptom.** After an upgrade, `loom node --genesis OTHER --run-id OTHER_ID` ran the stored run without a message.

**Cause.** A service's command still names the first run, so the node dropped both options, whatever they named.

**Fix.** It drops them only if they name a run that the stored one continues, or a genesis file of an earlier release.

**Test.** `test_upgraded_directory_refuses_options_that_name_an_unrelated_run` in `tests/cli/test_upgraded_genesis.py`.
