# A restarted node aggregated the default block although others had room

**Found by** `test_failing_views_with_a_payload_of_12_kb_stay_under_the_traffic_cap`, after other changes had redrawn its timing. All figures are simulated, with 32 nodes of which 12 or 14 crash and return.

**Symptom.** On two of its four seeds, a returned node had a window of 81.5 or 85.3 kB, against a cap of 81.4 kB.

**Cause.** Handshakes, the delta and rollback queries filled its first window within ten seconds. The quorum needed its vote, so it later accepted all votes. It then also aggregated and relayed,
which took 18 kB in three seconds, while the pause had renewed the windows of the nodes that kept running.

**Fix.** In the first two windows of a process, a full node first sends only its own votes. It aggregates and relays if the epoch lasts a further round. Both seeds now keep the cap.

**Cost.** If all aggregators have restarted and are full, the default block waits for that round.

**Still open.** The window fills as quickly as before, and the epoch takes about two minutes. The fix was run on no further seeds, and these seeds pass or fail with any change of timing.
A third one had [another cause](full-voter-refused-its-last-part.md).

**Test.** That one, and `test_full_window_of_a_restart_votes_a_round_before_it_aggregates_and_relays`.
