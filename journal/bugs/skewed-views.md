# Views that opened 20 s apart delayed a block by 45 s

**Found by** `tests/sync/test_recency.py::test_false_replies_of_f_peers_do_not_confirm_an_old_tip_after_an_outage`, seed 5, after an
unrelated change of 1 ms.

**Symptom.** Four of 16 nodes were cut off for 25 s, which left one more than a quorum. The epoch took 48 s instead of about 4 s, and
ended in view 3. No promise was broken. With pauses instead, 1 or 2 of 20 seeds finalize nothing for 44 s (simulated).

**Cause.** A node's view timer starts when its own wait for the delta ends. The nodes opened view 1 between 19 s and 40 s. When its lock
formed at 37.5 s, several had voted in view 2, so it got no commit quorum.

**Wrong guess.** That the [check after a clock jump](memory-snapshots.md) caused it. Seed 5 stalls without it, and the 20 seeds
finalize 158 epochs with it and 151 without.

**No longer seen.** After [the changes of protocol 3](../vote-tree.md), none of 20 seeds with pauses and 20 with partitions shows it (simulated). Nothing
keeps the views in step, so it can return.

**Test.** That one.
