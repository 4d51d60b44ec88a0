# A local copy hid a steered mixture component

**Found by** an independent tester of clients and connectors.

**Symptom.** After the operator added a component on the mirror, nodes with `--training-data` trained nothing.

**Cause.** One given location was mandatory for all data with the `data.location` of the genesis.

**Fix.** Steered data always selects its locations by hash.

**Test.** `test_local_copy_does_not_hide_steered_data_at_the_same_location` in `tests/learning/data/test_shards.py`.
