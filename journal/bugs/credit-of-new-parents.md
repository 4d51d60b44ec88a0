# New parents kept their credit in a full window

**Found by** an expected failure of release 0.4.0, for a merger that lags into a new era.

**Symptom.** Twelve new parents pushed their parts to a nearly full node, which used 90.8 kB of a cap of 84.2 (simulated transport).

**Cause.** A node revoked credit in advance only at peers that had already sent it a part.

**Fix.** A peer from which a part is expected counts as such a parent at once.

**Cost.** One notice of 50 bytes per new parent, in a window that is nearly full.

**Test.** `test_nearly_full_node_that_has_leased_from_new_parents_keeps_the_cap` in `tests/network/test_flow_control.py`. It now sends the leases that its name implies, since no notice reaches a peer without a path. It still fails without the fix.
The earlier case, in which the parents have no path yet, stays an expected failure.
