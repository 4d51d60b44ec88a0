# A full node renewed its window while others ended the rounds

**Found by** `test_rounds_that_fail_after_their_votes_need_no_more_than_one_allowance`, after other changes had redrawn it. All figures are simulated, with 24 nodes and a cap of 81.4 kB.

**Symptom.** After six failed rounds on public links, the fullest window had 93 kB, and the median 60.

**Cause.** Later rounds take up to 85 s, but a full node waited only 63 s for the next timeout certificate before it accepted all votes. Their votes also closed 10 kB earlier than those of the first round.

**Fix.** All rounds have the same account. Among mostly public nodes, a full node without a lock keeps its limit while the rounds end on time, for up to 12 periods. Seeds 0 to 3 had 93, 94, 83 and 97 kB before,
and 78, 87, 77 and 77 after; the last two are from a build with a shorter wait. Neither change helped alone.

**Cost.** If hostile aggregators complete only the timeouts while all honest ones are full, the epoch lasts up to 500 s instead of 170.

**Still open.** Seeds 1 and 5 filled most windows and exceeded the cap; seed 1 has passed since a later change redrew it. Behind NAT, the same wait lengthened three of four epochs by 57 to 161 s, so it does not apply there. With five public nodes, three failed rounds keep the cap on
three of nine seeds, and the others reach 84 to 91 kB. Seed 4 of that test passes again by its draw, not by a fix.

**Tests.** That one, and `test_full_window_keeps_its_limit_while_other_nodes_end_the_rounds_but_not_for_good`.
