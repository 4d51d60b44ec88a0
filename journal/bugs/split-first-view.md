# A late part of the delta split the votes, and one epoch took 83 s

**Found by** two runs of 4,000 real processes. Each had one such epoch, and about ten windows above the cap in it.

**Cause.** No node was hostile. One merge of the second round had waited for a missing input, and its slice travelled just as the wait for the delta ended. The leader
proposed the three slices that it held. The 22% of the nodes that had all four by their deadline voted for the template's block, and so did those that got the fourth before the
proposal. Neither block had a quorum, and a view with a block lasted 41 s. The events do not record digests, so the split is inferred from their times. The second run kept no events.

Both deadlines derive from the previous block, so the coincidence was systematic: 3 of 128 other blocks came close.

**Fix.** With merges, such a leader waits for one more spread, and proposes nothing once it has derived the block. A node that holds both blocks ends the view after two phases.
[The entry on failed views](../failed-views.md#bounded-delays) has the measurements.

**Wrong guess.** That a hostile leader or inflated timers had caused it. The first version also made the leader wait in epochs without a task, which doubled their length.

**Test.** `tests/consensus/test_split_votes.py`.
