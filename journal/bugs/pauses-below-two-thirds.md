# Two pauses that no rule can remove safely

**Found by** the campaign of [ordinary events](ordinary-events.md). In both, under two thirds of the registry run, and the mesh resumes
when one stopped node returns. `tests/membership/test_open_halts.py` has an expected failure for each.

## Two of four nodes leave

A registry of four keeps its leavers. The attempt let it shrink as a registry of three does. Simulated, one run each:

| Rule | After both departures | Then a third node is lost, and both leavers return |
|---|---|---|
| Keep four (kept) | Pauses | Resumes |
| Shrink to two | Continues | Halts for good, since a return takes a block |

The chain cannot tell these departures from an operator who stops a whole mesh one node at a time. Shrinking would leave that run
with one voter, whose lost disk loses finalized epochs. It would also let departures make one hostile node the whole registry.

## Three of seven nodes crash in three epochs

Newcomers wait, but joins cannot help: with one or two of them, five of eight or six of nine nodes run, one short of the quorum.
Only an eviction within two blocks of the first crash can. At most two leaders have then counted a miss, and seven nodes tolerate two
hostile ones, so those could evict honest nodes until they are a third. [Three misses](../long-epoch-membership.md) were already unsafe.
