# A restored directory hid the retired run that it had downloaded

**Found by** an independent tester of the operator's tools. After the documented restore of a successor's node, `verify`, `export` and `credits`
with `--run-id` of the old run exited with 2 for good: "holds no node store".

**Cause.** A backup has `genesis-ID.json`, but not that run's store. The commands opened every store on the way back to the named run, and failed
at the missing one before they looked at the downloaded epochs.

**Fix.** They try the downloaded run first, and then only the store of the named run. A damaged store, or a missing one of a run in between, no longer hides it either.

**Tests.** The last three in `tests/cli/test_downloaded_run.py`.
