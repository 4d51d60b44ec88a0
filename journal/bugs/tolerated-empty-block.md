# A refused block without a delta was finalized while the second leader was silent

**Found by** `test_empty_block_of_one_hostile_leader_resets_no_residual`, after unrelated changes had redrawn its run (simulated).

**Cause.** A node that refuses a block for omitting parts still votes for it after one transfer time, since it may be in a minority that the quorum needs. That time was about as long as view 1. With a stopped second leader, the
third one voted for the hostile block before its own view opened. That reset every residual on one or two of four seeds, also before the redraw.

**Fix.** A block without any delta is refused for three transfer times. Eight of eight seeds then ended in view 2 with the delta.

**Cost.** If most nodes lack the delta and the quorum needs the others, their votes come two transfer times later.

**Test.** That one.
