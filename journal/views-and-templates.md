# Timer-driven views and block templates

All figures are simulated, with one seed each. [The default block](default-block.md) has since changed how views end.

## Problem

Every view change cost a timeout certificate, so a few silent leaders could exceed the traffic cap. Timeouts came from the
plan, so a fast declared uplink or a restart of all nodes stopped training. Long epochs and one-group meshes had their own
code paths.

## Decision

A view without a block ends on a local timer. A view with a block ends only by a timeout certificate. Timeouts come from
measured samples with ceilings. The leader of view 0 signs a template, from which each node derives the block.

| Change | Mesh | Before | After |
|---|---|---|---|
| Measured timeouts | 64 uneven public nodes, withholders | Mean epoch 31.5 s | 14.0 s |
| Templates | 64 nodes, home links, depth 3 | 8 of 24 epochs left view 0; mean 13.1 s | 2 of 24; 10.8 s |

## What failed

- Ending every view by timer. Slow data then looked like a bad leader, and six views with votes cost 224 kB of an 81 kB cap.
- Templates alone. Nodes that join during an era have no scheduled parents, and only a proposal made them request the
  delta. A growing mesh finalized in view 4. The leader now also proposes if over 8% of the voters are newcomers.
- Proposing in view 0 after a restart. Others had voted for the derived block, so the view split and cost 22 s.
- Datagrams of 560 bytes, to shorten the wait of a vote behind a fragment. They gave no clear gain.

## Open

With a payload of 3 kB an epoch takes 5.6 to 6.4 s at 64 nodes, which is the time of the two vote phases. Overlapping the
prepare phase of one epoch with the commit phase of the previous one should halve that floor. It is not built.
