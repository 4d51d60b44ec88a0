# A full aggregator accepted all votes although others had room

**Found by** `test_rounds_that_fail_after_their_votes_need_no_more_than_one_allowance`, after faster transfers had redrawn its timing. All figures are simulated, with 24 nodes of which five are public.

**Symptom.** After three failed rounds, the fullest window had 83 to 86 kB on seven of eight seeds, against a cap of 81.4 kB. Before those changes, five seeds had exceeded it, with up to 102 kB.

**Cause.** A node accepted all votes one period after its window had filled, even while timeout certificates showed that other aggregators still collected a quorum. The fullest node then held 74 kB, others 48 to 69 kB,
and the last view added 10 kB to it.

**Fix.** In a mesh of under 128 nodes, a full node also waits for 1.5 periods after the latest timeout certificate. Five of the eight seeds now keep the cap, the test's two with 73 and 74 kB.

**Still open.** The other three have 82 to 87 kB. When all public nodes fill, the default block needs their votes, and availability outranks the cap.

**Cost.** If the next round does need the full node, it waits up to 1.5 periods longer, 63 s here. Three of the eight epochs took 174 to 204 s instead of about 110 to 150 s.

**What failed.** Fewer statuses, later escalation of timeouts, fewer copies of prepare votes and no repeats to silent aggregators each moved the mean by under 2 kB: the window fills to the level of its revocations anyway.
A wait of two periods kept the cap no more often.

**Test.** That one, and `test_full_window_refuses_votes_until_the_rounds_stop_ending_without_it`.
