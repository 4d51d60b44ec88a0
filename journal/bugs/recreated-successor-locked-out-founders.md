# The founders could not follow a successor that was created again

**Found by** an independent tester, on real processes.

**Symptom.** The operator followed the advice to create the successor again on a node with later epochs. Every node with a block of the first successor was refused, so the members were split.

**Cause.** `loom migrate --genesis` returned to an earlier run only past runs without a block.

**Fix.** It finds the latest stored run that the successor continues. If that abandons finalized epochs, it names them and requires `--discard-later-epochs`.

**Cost.** The first successor's training, credit, tickets and invitations are lost, as the message says.

**Test.** `test_founder_of_a_started_successor_follows_one_that_replaces_it` in `tests/cli/test_second_migration.py`.
