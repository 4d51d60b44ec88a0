# The third leader omitted a delta that nearly all nodes held

**Found by** the trace of a partition among 4,000 real nodes.

**Symptom.** 3,506 nodes held all slices of block 21, and so did the leader of view 2. Its block was empty.

**Cause.** A leader that had voted in view 1 without seeing a quorum concluded that too few nodes could get the delta. In that epoch, full windows had lost the votes. A leader also judged its delta by the moment at which its wait had ended.

**Fix.** The last leader omits only a delta that it still lacks a part of. The rules for votes and locks are unchanged.

One exception remains: while recent default blocks outnumber timely ones, the last leader omits even a whole delta. Default blocks evict nobody, so a series of them would let churn end the quorum.

**Cost.** If a quorum really cannot get the delta, the first such epoch ends in the default block instead of view 2.

**Test.** `test_last_leader_that_holds_the_whole_delta_proposes_it_after_two_failed_views` in `tests/consensus/test_refused_messages.py`.
