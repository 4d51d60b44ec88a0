# A late follower forgot its live peers

**Found by** an independent tester of the fixes.

**Symptom.** Once the founders of the successor had left, the node stayed at epoch 0, and said that it only observes.

**Cause.** An earlier fix kept only the addresses of founders. The status ignored that an inherited account needs no ticket.

**Fix.** A migration keeps all peers of `known-mesh.json`, and the status follows the rule for admission.

**Test.** `test_migration_keeps_known_peers_that_are_no_founders` in `tests/cli/test_second_migration.py`,
`test_expired_account_without_a_ticket_is_no_observer` in `tests/node/test_status_reporter.py`.
