# A quorum did not vote without its public nodes

**Found by** an independent tester of the volunteers' tools: eight of ten founders never started, since two of three public ones were down.

**Cause.** A node voted only after half of the registered public nodes had confirmed its ledger, and polled no others.

**Fix.** When too few relays confirm, a node also polls other members and its contacts. After six rounds one reply suffices to
vote, since the vote log alone makes a vote safe. Training still needs the full evidence. A finished state confirms itself.

The first version never polled the one answering relay again, because it had confirmed already, so the rule never applied behind NAT.

**Cost.** Up to three more polls per round while relays are silent.

**Test.** `test_quorum_finalizes_with_one_of_three_public_nodes` in `tests/sync/test_tip_evidence.py`.
