# A burst of joins costs some nodes four bodies

**Found by** `test_waiting_joiners_do_not_converge_on_one_node`, which [passed by its draw](../seeded-test-margins.md).

**Symptom.** With 32 newcomers and 32 members, one node received up to 34 joins in an epoch. A body holds five (simulated).

**Cause.** A newly registered node requested the whole backlog that its neighbors announced, before any reply had used its quota.
Besides, each relay fills its quota with other joins than the leader names, so a node receives its parent's, its children's and the body's.

**Partial fix.** A node requests at most one operation per 128 bytes of a body in an epoch. The maximum of 18 seeds is now 17 to 25, so one still exceeds the test's 24 (simulated).
The second cause needs a draw among the joiners, but none of them can see how many wait.

**Test.** `test_waiting_joiners_cost_no_node_more_than_two_bodies` in `tests/membership/test_simulated_membership.py`, an expected failure.
`test_node_requests_about_one_body_of_announced_operations_per_epoch` in `tests/membership/test_gossip.py` covers the fix.
