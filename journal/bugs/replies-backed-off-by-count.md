# After a one-way outage, a connected quorum stayed halted

**Found by** an independent tester, on four real nodes, and by a review of the traffic cap in the simulator.

**Symptom.** One node of a bare quorum could send but received nothing for 45 s, from between its prepare vote and the lock. The next block then took 105 s to 20 minutes, with usual epochs of 0.55 s (real).

**Cause.** A peer repeated a missing certificate only at the 1st, 2nd, 4th, 8th, ... request. The requests during the outage raised that count, although every reply was lost. The node without the lock voted for the default
block, so each round failed. The timeouts grew to 130 times their length, and the node asked ever more rarely in such rounds.

**Fix.** `ReplyLimiter` doubles an interval instead, up to four usual epochs. A node asks at least at every fourth attempt, and timeouts stop growing at four times their length.
[The list of all waits](../bounded-waits.md) has the other ceilings.

**Cost.** In a long pause, a peer that keeps asking gets one copy of a certificate per four epochs, instead of ever fewer.

**Test.** `test_node_that_could_only_send_gets_the_lock_that_it_has_missed` and `test_rounds_that_keep_failing_stop_growing_and_an_outage_resets_them` in `tests/consensus/test_recovery.py`.
