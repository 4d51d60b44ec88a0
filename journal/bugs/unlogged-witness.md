# A restored peer confirmed an outdated tip

**Found by** an independent tester of the core. Of four stopped nodes, an outdated one and one restored from its key started first. The
outdated one served epoch 15 as `latest`, and denied epoch 80.

**Cause.** A node without a vote log did not count itself as a [witness](stale-latest.md), but its peers counted it once it had copied
their ledger.

**Fix.** Such a node answers polls with its own message type, which counts for catch-up but not as a witness.

Release 0.2.0 drops that reply. An independent tester of the protocol showed that its nodes then never voted, if their only public peer
had been restored. Under protocol 1, a plain reply therefore follows.

**Cost.** Under protocol 1, such a node still counts as a witness if its first reply is lost.

**Test.** `tests/sync/test_tip_evidence.py::test_member_without_a_vote_log_does_not_confirm_an_outdated_tip`.
