# With a fifth of the nodes absent, one merge per block lacked its threshold

**Found by** [the first run of 4,000 nodes under faults](../faults-among-4000.md). Seconds are logged ones, half the true ones.

**Symptom.** From the third block of a partition on, one slice appeared 13 s after the others, and epochs took 26 s instead of 7. Those epochs filled the windows, and the mesh never recovered.

**Causes.**

1. A merge needs 27 equal votes of its 41 usual mergers. In the partition, 28 to 40 of them ran, hostile ones included. Of 28 first merges, one failed in three blocks in a row, and another waited for its last member.
   The second merge then waited until its deadline. Each group had about 20 idle reserves, which merged only for a member with three recorded misses, or three epochs after a block had lacked the merge.
   No attendance of the partition reached a block until two blocks after its end.
2. A merger did not learn that the budget had refused its vote, and its retries moved on to other collectors with a backoff of up to 64 timeouts. One second merge had 30 equal results 28 s before its attestation.

**Fix.** A reserve joins a merge whose attestation is overdue by half a transfer time, after one query for it, and if its window has room. At most 30% of the threshold join, and none [after a late delta](two-first-rounds.md).
They merge in all open epochs, and stay for the 16 epochs of their leases. A refused vote is sent again after four hops.

Among 512 simulated nodes in eight groups, with 20% cut off for 120 s, every block had all slices (one run). Two to five reserves joined in some healthy epochs, and 47 in the first two of the partition.

| Option | Why not |
|---|---|
| One recorded miss instead of three | The attendances came five blocks late |
| The signers of commit certificates | They are hardly more than a quorum, with or without a fault |
| All reserves after a slow epoch | Half as many inputs again, whatever made the epoch slow |

**Cost.** Each reserve that joins opens up to 13 paths, and receives a merger's inputs, about 13 kB an epoch among 4,000 nodes (calculated). A group that is late in a healthy mesh can also call the reserves of its row.

**Tests.** `test_reserves_join_the_first_merge_that_lacks_its_threshold` in `tests/exchange/test_reserves.py`, and `test_vote_that_the_budget_has_refused_reaches_its_collector_later` in `tests/exchange/test_recovery.py`.
