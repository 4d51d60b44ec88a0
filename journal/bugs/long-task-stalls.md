# Long tasks behind NAT stalled the mesh

**Found by** the `home_long_tasks` campaign. Seed 200002 (32 nodes, tasks of 180 s) stopped in epoch 24 with 25 registered nodes
running.

**Cause.** A dump of all nodes showed a chain of five causes.

1. Churn left one group below its threshold. Mergers waited 2.5 tasks for it, while keepalives, lookups and polls cost each public
   node about 70 bytes a second. When the merged parts appeared, the public nodes' exchange accounts had closed.
2. A node that then received only some parts waited three more tasks, counted from the first part.
3. Nodes behind NAT reached the ceiling of their transport account in a half-empty window. Upkeep was refilled only in a full one, so
   they sent no keepalive and answered no challenge.
4. The allowance renewed after twelve usual epochs, 48 minutes here, and throttles outlasted the renewal.
5. Each such epoch ended in a default block, which evicts nobody, so churn consumed the quorum.

**Fix.**

1. Where most nodes are behind NAT, mergers wait until upkeep has taken a third of the cap, or for 1.5 tasks if that is longer.
2. A later stage counts its wait from the start of the first.
3. The upkeep floor applies beyond the ceilings, and in any overdue epoch.
4. Renewals also start one usual epoch, and at least three nominal ones, after a timeout. A renewal ends all throttles.
5. After a failed round, the third leader proposes a block without a delta.
6. Where most nodes are behind NAT, an epoch that outlasts both that time and 1.5 usual epochs restarts its window.

**What failed.** Fixes 2 to 4 alone moved the stall to epoch 25. Fixes 1 to 5 passed, but stalled again with other block hashes. The
estimate of the task time had absorbed the waits, and grown from 235 to 826 s; it now has a bound. Votes had also exceeded the limit
by more than a renewal added, so a renewal now doubles to pay for them. The bound alone still stalled, which led to fix 6.

**Cost.** A restarted window can exceed the cap; on the 1M model that takes an epoch of 387 s.
With a small cap, a group that is over 1.5 times slower than the others loses its update sooner. A large model's waits
are unchanged.

**Tests.** `test_long_tasks_behind_nat_do_not_stall_the_mesh` in `tests/testbed/simulator/test_campaign.py`,
`tests/node/test_traffic_window.py` and `tests/network/test_flow_control.py`.
