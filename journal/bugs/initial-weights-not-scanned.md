# The scan left out a successor's initial weights

**Found by** independent testers of storage and of pruning. One flipped bit in them stayed for 760 epochs beside three intact
copies, and 4 of 12 nodes with `--keep-history` never fetched them.

**Cause.** Only the ledger share listed them, only for the first segment's replicas, and its check asked whether a file existed.

**Fix.** Every scan of a replica, of a node with `--keep-history` and of a node that stores their snapshot reads each chunk, and
fetches those that fail. So does a client's request for epoch 0.

**Cost.** Those nodes read one more snapshot per scan.

**Tests.** In `tests/sync/test_repair.py`: `test_damaged_initial_weights_are_fetched_again` and
`test_archive_node_fetches_the_initial_weights_although_it_is_no_replica`.
