# Three rules sent many nodes to one peer

Found by the traffic study of release 0.3.0, in a simulation of 4,000 nodes with a cap of 81 kB.

| Rule | Load on one node (simulated) | Fix |
|---|---|---|
| Every founder polled the first contacts of the genesis | 965 kB in five epochs | Each node rotates that list by its own key |
| Stalled nodes chose the same deregistered public node as a substitute relay | 381 kB | Each 64 public nodes require one more stall without a message of any, up to four |
| Every collector submitted each `FalseResult` to the leaders | 30 kB, plus paths | A draw selects about 16 senders per epoch |

At 4,000 nodes, the worst window of epochs 1 to 3 fell from 148 to 68 kB. `benchmark-512.toml`, simulated for eight epochs on seed 701,
had three overruns before, the first of 108 kB in epoch 1, and none after. That is one seed of all three fixes together.

The fixes do not suffice. With a payload of 8 kB, 4,000 simulated nodes still had 542 overruns in epochs 4 to 6, and then stopped finalizing.
[The lean overlay](../lean-overlay.md) bounds fan-in by construction.

The figures above are of a first form of the second fix, which used no substitutes among over 64 public nodes. It was dropped, because a newly
public node could then not resume such a mesh, and availability outranks the cap.
