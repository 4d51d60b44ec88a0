# A migration forgot the peers' current addresses

**Found by** an independent tester of the operator's tools. A public node had moved with `loom node --advertise`, and the successor
never started.

**Cause.** Its genesis takes the addresses from the member files of `loom keygen`. The address book stays in the old store, and
`known-mesh.json` belongs to one run.

**Fix.** `loom migrate` adds the founders' changed addresses from both to `peers.json`, after those of the new genesis. A first version read only
`known-mesh.json`, which did not yet list the moved node when the tester's script was rerun. A further rerun showed a second
cause: a node that the moved one had contacted first never fetched its record, and wrote the address of the genesis to `known-mesh.json`.
Without a record, it now writes the session's validated address.

Both are written only every 10 to 15 s, so `loom node --advertise` now also writes the address to `member.json` before it starts.

**Cost.** That address becomes the default of later starts. A host name is stored as its address at that start.

**Test.** `tests/cli/test_second_migration.py::test_address_that_a_founder_has_changed_survives_two_migrations`, and `test_successor_has_the_address_of_a_founder_that_has_just_moved`.
