# A node that could not apply one block never got past it

**Found by** an independent tester's client record. A member with an emptied store stayed 700 epochs behind, just before a block that adopted
weights without `--url`. Its status blamed the training data.

| Cause | Fix |
|---|---|
| Adopted weights came only from the URL or from old deltas, whose repair waits for the tip. A run that ends, or whose quorum needs the node, has no later snapshot either | The node downloads them from its peers by their root, and stores them as a snapshot |
| Each delta of a new block counted as progress of the tip, so the tip never timed out, and stored deltas cost nothing against a snapshot. The same held if the block needed unavailable training data | Only the deltas of blocks that were known when the tip last advanced are progress |
| The failed job ran again without delay, and also after a snapshot had passed its block, so its error stayed in the status | It waits for an epoch, and ends with its block |
| Missing weights were reported as missing training data | The status names the adoption |

A tester of this fix found a regression: a newcomer without the training data now reached the latest epoch by a snapshot, joined, and halted a registry of
two. After a snapshot, a node joins only once it has read the shared batches.

Repair still waits for the tip, which no longer depends on it.

**Cost.** A node that lacks its training data for good downloads a snapshot now and then, at growing intervals. One that cannot apply a block
waits 16 epochs for each factor of four by which a snapshot exceeds a delta.

**Tests.** `tests/sync/test_stuck_tip.py`.

A further tester found that a restart skipped this check, and that the status did not name the mirror meanwhile. An unregistered node now checks at
each start, and shows the error. The test is `test_newcomer_that_needs_no_data_to_follow_names_the_mirror_and_does_not_join`.
