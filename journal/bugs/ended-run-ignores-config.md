# A run that steering had ended early ignored its original `final_epoch`

**Found by** a tester of the operator's tools, from the code.

**Symptom.** With `final_epoch = 60` steered to 30, `loom migrate --config` with the original file left the run finished, although a
`final_epoch` above the trained epochs continues a finished run.

**Cause.** Only a setting that differed from the old genesis replaced a steered value.

**Fix.** For a finished run, a `final_epoch` in `--config` counts whenever it exceeds the trained epochs. A migration without
`--config` leaves the run finished, and a repetition keeps the choice of the migration that it replaces.

**Test.** `test_original_final_epoch_continues_a_run_that_steering_ended_early`.
