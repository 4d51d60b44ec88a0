# An invitation of an earlier run lost its peers

**Found by** an independent tester, on real processes.

**Symptom.** After an upgrade, an unused invitation could not join, because the founders with an address had left.

**Cause.** Its redemption for a successor replaced the ticket, but dropped the line's peers.

**Fix.** They are merged with the stored ones, as those of a ticket are.

**Test.** `test_invitation_of_the_retired_run_starts_the_successor` in `tests/cli/test_second_migration.py`.
