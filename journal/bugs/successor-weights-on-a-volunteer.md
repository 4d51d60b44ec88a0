# A successor's founders never got its weights

**Found by** an independent tester of the operator's tools. The node with the latest epoch created a successor whose founders were two
other nodes. They lacked the initial weights, and stayed at epoch 0 beside it.

**Cause.** Downloads used only registered nodes as sources, and no block could register the holder.

**Fix.** Until the first block, a node also downloads from the admitted peers that poll it.

**Test.** `tests/sync/test_repair.py::test_founders_download_the_initial_weights_from_a_node_that_is_no_founder`.
