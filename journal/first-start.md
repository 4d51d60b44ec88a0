# A first start against a lost disk

Two faults had one cause: an empty store does not say whether its key has voted.

1. A four-node test stalled for good. One founder started at epoch 8, abstained as if it had lost its log, and another
   node was killed before the next epoch. Letting every empty node sign would allow double votes. `loom keygen` now
   writes the first vote log, since only it knows that the key is new. A key restored alone still abstains.
2. On separate machines, 10 of 31 nodes were replaced together. Six confirmed epoch 0 to each other while the mesh was
   at epoch 71, and trained on it, which broke P4. Waiting to hear of a longer chain does not help, because busy peers
   may not answer. Epoch 0 now needs confirmations from more than `f` peers, capped at 12 to bound the polls. Above 36
   nodes, 13 empty nodes that hear nobody else can still mislead each other.
