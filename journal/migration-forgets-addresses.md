# A migration forgot the peers' current addresses

**Found by** an independent tester of the operator's tools. A public node had moved with `loom node --advertise`, and the successor
never started.

**Cause.** Its genesis takes the addresses from the member files of `loom keygen`. The address book stays in the old store, and
`known-mesh.json` belongs to one run.

**Fix.** `loom migrate` adds the known peers to `peers.json`, after the addresses of the new genesis.

**Test.** `tests/cli/test_second_migration.py::test_address_that_a_founder_has_changed_survives_two_migrations`.
