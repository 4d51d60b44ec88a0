# A stored `--training-data` hid the run's own data

**Found by** an independent tester of the fix that stores the option.

**Symptom.** After a migration to new data, or once the stored copy was gone, every start exited. With two given mirrors,
a restart during an outage exited too.

**Cause.** One stored location was mandatory, like one that the user has just typed. Selecting among several took an outage
for absent data.

**Fix.** Stored locations are selected by hash, and `data.location` stays a fallback. A mirror with an outage stays a candidate.

A further tester found that such a candidate then hid steered data, and that status 404 still ended a node with cached data.
Steered data now has the same fallback, and any failing mirror stays a candidate.

A later review found that only one of several given locations was ever read, and that a mirror with other data preceded
the run's own. `list_locations` now orders all of them: matching hashes, failing mirrors, the run's mirrors, the rest.

**Tests.** Those of `tests/learning/data/test_shards.py` with `given` or `stored` in their names, `test_stored_location_without_the_data_does_not_hide_that_of_the_genesis` in `tests/cli/test_training_data.py`,
`test_outage_of_several_given_mirrors_is_temporary` in `tests/learning/data/test_shards.py`.
