# Frequent restarts kept a round from ending

**Found by** `test_crashes_and_a_lost_disk_cause_no_double_vote`, which counted too few votes now and then.

**Symptom.** With one restart per 1.5 s among seven nodes at a bare quorum, no block was finalized for 370 s (simulated).

**Cause.** Each restart began the timers of the round anew, so a quorum never held timeouts at the same time.

**Fix.** The [report that a starting node gets](disk-snapshots.md) from its aggregators says whether they have timed out. If one has, the
node signs its timeout at once. It can still finish any view.

**Cost.** A hostile aggregator can end the first round after a restart of a quorum, which can empty one block.

**Test.** The same one. Its three seeds counted 124, 181 and 50 votes before, and 201, 201 and 156 after.
