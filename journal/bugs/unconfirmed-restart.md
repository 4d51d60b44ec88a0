# A restarted node that reached two peers stayed in catch-up

**Found by** `tests/sync/test_recency.py::test_cut_off_peers_do_not_vouch_for_a_restarted_node`, when a new run id changed its draws.

**Symptom.** One of 14 nodes restarted in a partition of four. Two peers confirmed its ledger within 15 s, but after 100 s it had not
caught up, so it would not have voted (simulated).

**Cause.** After six rounds one reply suffices, but only a reply that arrives then. Each round samples all relays, and the remaining
19 polls all went to unreachable ones.

**Fix.** From the sixth round on, each round also polls one peer that has confirmed the ledger.

**Test.** The one above, unchanged.
