# Evidence for a task's base

## Problem

A founder that was suspended before its first task resumed with its old confirmations, and trained on checkpoint 0 while
the mesh was far ahead. A monotonic clock can stop during a suspension. A mesh that sped up could also outrun the expiry
time of a node that was cut off.

## Decision

Confirmations of checkpoint 0 expire like any other evidence, and a forward jump of the wall clock counts as elapsed time.
Voters delay their commit votes so that an epoch takes at least 0.65 of the recent short ones. `tests/sync/test_recency.py`
scripts the suspension.

Without the delay, simulated epochs at 64 nodes were not clearly shorter. Founders need five confirmations, because twelve
overloaded the public nodes at the start.

## What failed

- The pace's floor used the measured hop time and the planned node count. The hop time includes the wait for voters with a
  slower pace, so 18 nodes that were planned as 4,000 settled at 10 s per epoch instead of 2 s. The floor now uses the
  registry's size, and at most the planned hop time.
- A vote in epoch 1 was discarded as following a pause, since no task time was known yet. With tasks of 600 s at depth 3,
  13 of 16 nodes then skipped epoch 3. The vote is now judged again when the estimate changes.
- A joiner dated checkpoint 0 at its own start, although epoch 1 can end at any moment. One of 400 fault seeds broke P4.

## Open

At depth 3, a task that starts after the previous epoch is final cannot be signed. With 48 simulated nodes, uneven tasks of
60 s and two seeds, 67% and 72% of the updates merged, against 83% and 92% at depth 2. Allowing such a start within half a
pace gave 85% and 82%, but leaves P4 less margin, so it is not adopted.

Each node estimates the pace by itself, so the bound is not exact. It holds while a quorum's estimates are not far below
that of the node that is cut off.

## An assumed latency is no lower bound

In a run of 512 processes at eight times the true speed, one of 186,000 tasks started three epochs behind. Its node had
restarted 15 s earlier and had one sample, so its pace came from the assumed 0.1 s per hop: 0.65 of 3.04 s, in a mesh
whose epochs took 1.7 s. Until a node has three samples, the median of its peers' epoch times now bounds that pace.
