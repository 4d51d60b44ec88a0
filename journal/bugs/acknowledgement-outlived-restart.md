# A restart of the aggregator prolonged a pause

**Found by** an independent tester, on four real nodes.

**Symptom.** The only public node restarted during a pause. Once a quorum was connected, the next block took 22 usual epochs instead of one (real).

**Cause.** A voter does not repeat what an aggregator has acknowledged, and an acknowledgement expired only at every 32nd retry. The transport saw the restart in a handshake, and told nobody.

**Fix.** The transport emits `PeerRestarted`. A voter then repeats its open votes and reports to that peer, and renews its subscription if the peer is a source of its broadcast.

**Cost.** One copy of each open vote per restart.

**Test.** `test_restart_of_the_only_aggregator_during_a_pause_does_not_prolong_it` in `tests/consensus/test_recovery.py`.
