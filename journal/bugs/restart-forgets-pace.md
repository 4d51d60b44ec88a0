# A restarted quorum outran a node that was cut off

**Found by** a review of the traffic budget, and shown on real processes by an independent tester.

**Symptom.** With epochs of 48 s, three of four nodes finalized a block 7 s after each of their restarts. The fourth still trusted the
[pace](chain-pace.md), and started a task on a base five epochs behind (P4).

**Cause.** Voters kept the times of their votes only in memory. A new process also limited the pace to four of its own epochs, which it had not
measured yet, and forgot the paces of earlier blocks.

**Fix.** Until its first vote, a process assumes that the two latest blocks were finalized just now with its vote. Earlier waits cover the older
ones. It applies the largest pace that the last three states can have had, and limits it to 30 minutes until it has measured epochs.

Storing wall times in the vote log would shorten the wait after a long stop, but a clock that is set forward would then break P4.

**Cost.** The first commit vote of a process waits 1.3 paces, and the second and third 1.95 from the start. A single restarted node misses a vote
or two. Hostile declarations can delay these votes by up to that limit: two of the latest seven by a factor of two, or by more after a task has grown.
The first version had no limit, and took the maximum of a run's first declarations. An independent tester read that one leader could then stall a restart for 31 hours.

**Not covered.** Epochs of over 30 minutes get only the wait for 30. Storing the measured epoch time would remove both that gap and the hostile delay.

**Test.** `test_restarted_quorum_does_not_outrun_the_evidence_of_a_cut_off_node` in `tests/sync/test_pace.py`, and `tests/consensus/test_pacing.py`.
