# A removed node blocked the upgrade of a mesh of four

**Found by** an independent tester, on real processes.

**Symptom.** All four had staged the release, and `loom steer show` printed "3 of 4 needed" for 45 epochs.

**Cause.** The smallest registry keeps a banned node. It is never ready, but counted towards the total.

**Fix.** The 85% refer to the nodes that are not banned. In a run of 0.4.0, the operator must still stop that node.

**Test.** `test_banned_node_of_the_smallest_registry_does_not_delay_an_upgrade` in `tests/chain/test_steering.py`.
