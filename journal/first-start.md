# A first start against a lost disk

Two faults had one cause: an empty store does not say whether its key has voted.

1. A four-node test stalled for good. One founder started at epoch 8, abstained as if it had lost its log, and another
   node was killed before the next epoch. Letting every empty node sign would allow double votes. `loom keygen` now
   writes the first vote log, since only it knows that the key is new. A key restored alone still abstains.
2. On separate machines, 10 of 31 nodes were replaced together. Six confirmed epoch 0 to each other while the mesh was
   at epoch 71, and trained on it, which broke P4. Waiting to hear of a longer chain does not help, because busy peers
   may not answer. Epoch 0 now needs confirmations from more than `f` peers.

The first fix capped those confirmations at 12 to bound the polls, so above 36 nodes, 13 empty nodes could still mislead
each other. A sample (24 confirmations among 32 polls) would have doubled the polls of a 4,000-node start, so it was not
built. Now only a node that holds a vote log, and so has not lost its disk, uses the cap. The test bed writes that log
as `loom keygen` does. That left [13 founders that all start late](bugs/late-founders.md).

The first fix also had a defect that the test bed hid, because it wrote no logs. A founder with a log did not count as a
first start, got no age for checkpoint 0, and so could not train epoch 1.
