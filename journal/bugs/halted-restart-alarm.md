# A restart in a halted run ended the divergence alarm

**Found by** an independent tester of clients and connectors.

**Symptom.** The node was caught up, but reported no loss and no alarm.

**Cause.** The monitor marked the tip as sampled before the node had caught up, and no later tip came.

**Fix.** It marks only tips that it samples.

**Test.** `test_tip_is_evaluated_once_the_node_has_caught_up_without_a_new_epoch` in `tests/api/test_monitor.py`.
