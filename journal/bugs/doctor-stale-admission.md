# `doctor` passed invitations and tickets that admit nobody, and measured the wrong disk

**Found by** an independent tester of the operator's tools. After a new admission key or a migration, `doctor` called an invitation
valid, and the node was then refused. With a linked `store/` on a full disk, it reported 77 GB.

**Cause.** Peers answered only whether an invitation was used, and nobody was asked about a ticket. The disk check, like the
store's error messages, measured the directory above the store.

**Fix.** Peers apply the chain's own admission check to either credential. Free space is that of the store's disk.

**Cost.** One signature check per query, within the limit for tickets.

**Tests.** `test_doctor_fails_an_invitation_that_admits_no_key` in `tests/cli/test_node_commands.py`, and `tests/cli/test_doctor.py`.
