# A restored node's dashboard never showed the epochs that it had fetched

**Found by** an independent tester of clients, in the code. It was reproduced in the test below, not on a real node.

**Cause.** The first epoch of the loss curve only rose, also while the node was still fetching its history.

**Fix.** The curve starts again from epoch 0 once the node has caught up and holds its history.

**Test.** `test_curve_gains_the_epochs_that_a_restored_node_has_fetched` in `tests/api/test_monitor.py`.
