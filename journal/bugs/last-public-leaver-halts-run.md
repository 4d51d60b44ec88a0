# The last public leaver halted the run while it waited for a crashed member

**Found by** an independent tester, on four real nodes. The third fix of [the handover](handover-without-voters.md) had caused it.

**Symptom.** A member behind a symmetric NAT had crashed. The only public node got SIGTERM, stopped voting and ran on for minutes. Its status blamed the check of its vote log.

**Cause.** It began its final round, which ends its votes, before it waited for that member. The status took every node that may not sign for one that awaits the rollback check.

**Fix.** While such a member is absent, the leaver postpones the final round, so the run continues. The member's missed heartbeats count toward the limit of 2,048 hops, so an old crash causes no wait.
The members that answer get the postponed time back. A node whose votes have ended names its departure as the cause of the stall.

Skipping every member that was absent before the signal is no option: a suspension of a few epochs looks the same, and that member would lack the last epochs.

**Cost.** After a recent crash, the exit still takes up to 2,048 hops. The run can now evict the absent member meanwhile, which ends the wait for it.

**Tests.** `test_last_public_node_votes_while_it_waits_for_a_crashed_member` and the next two in `tests/sync/test_handover.py`.
