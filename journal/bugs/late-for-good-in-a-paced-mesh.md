# A third of a paced mesh never cast a prepare vote

**Found by** a tester, among 40 real nodes that `daily_traffic_bytes` paced. About 12 had their delta only after the lock, in every epoch.

**Cause.** A node's delta is ready at the earliest `min_epoch_seconds` after its previous one. The mesh has exactly that period, so each node keeps its offset for good, and one late delta only adds to it.
The quorum sets the time of the lock, and the third that follows it never votes. Among 16 simulated nodes, five cast no prepare vote in 16 epochs.

**Fix.** A node that sees a certificate while it waits for its pace advances that pace to one hop before the certificate. One epoch advances it by at most a tenth of `min_epoch_seconds`, because a hostile leader can collect votes early.

**Test.** `test_node_that_is_later_than_the_paced_quorum_votes_again` in `tests/exchange/test_merging.py`.
