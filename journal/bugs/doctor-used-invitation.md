# `loom doctor` accepted a used or revoked invitation

**Found by** a developer, while fixing [expired invitations](doctor-expired-invitation.md). The check passed, and the node then could not join.

**Cause.** Only the chain state lists used invitations, and a key that is not admitted cannot download it.

**Fix.** The doctor sends an `InvitationQuery` to the peers that answer its poll, and takes the most frequent report. That also says whether this
key has joined, so a restored node's own invitation passes. Reports share the rate limit of admission refusals.

Sending a `TicketProof` for the doctor's one-time key was rejected: an invitation admits two keys at a time, so two checks would delay the node.

**Limit.** Peers of 0.2.0 send no report. The doctor then says that it cannot tell.

**Test.** `tests/cli/test_node_commands.py::test_doctor_fails_an_invitation_that_admits_no_key`.
