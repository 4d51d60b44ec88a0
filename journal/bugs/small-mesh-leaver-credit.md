# A leaver of three nodes forfeited its last credit

**Found by** an independent tester of the core: 25 credits for 26 merged updates.

**Cause.** A leaver took any registry with fewer than three remaining nodes for a mesh that stops as a whole, and did not wait. A
registry of two or three does shrink and continue.

**Fix.** It waits if the remaining nodes are a quorum of the shrunken registry. After a stop of all nodes, each gets its credit
[when it returns](absent-member-loses-credit.md).

**Test.** `test_leaver_of_three_nodes_gets_all_credit` in `tests/membership/test_simulated_credit.py`.
