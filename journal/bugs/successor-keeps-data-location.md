# Steered data kept a dead location in a successor

**Found by** an independent tester of the clients. After steered mixture weights and a move of the mirror, `loom migrate --config` accepted
the new `data.location`, but tasks requested the old one and merged nothing.

**Cause.** Steered data holds its own location, and was replaced only if the file named other content.

**Fix.** Steered and scheduled data at the old location gets the new one, and the new mirrors if it had the old ones.

**Test.** `tests/chain/test_successor.py::test_steered_data_moves_with_the_location_of_the_config`.
