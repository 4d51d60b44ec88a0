# `loom doctor` passed an expired invitation

Found by an independent tester of the volunteers' tools. It said that the ticket admits the key.

**Cause.** The expiry was not checked.

**Fix.** It is compared with the median epoch of the peers, unless the directory has already followed the run. The
command cannot see use or revocation, and says so.

**Test.** `test_doctor_compares_the_invitation_with_the_epoch_of_the_peers` in `tests/cli/test_node_service.py`.
