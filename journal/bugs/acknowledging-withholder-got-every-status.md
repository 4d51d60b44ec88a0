# An aggregator that withheld the lock got every status

**Found by** the test of a bare quorum on sixteen seeds, after changes of timing had redrawn it.

**Symptom.** On seed 5, an epoch took 98 s. Two voters got the lock of view 0 over 20 s after the others, and the next view failed too.

**Cause.** A waiting node asks one public node in turn for what it lacks, and also the latest aggregator that has acknowledged its vote. Two of the five public nodes had stopped, and two withheld certificates.
Those two acknowledged votes, so they replaced the honest one, which had acknowledged first.

**Fix.** The statuses go to all that have acknowledged a vote of the epoch, in turn. Their number is unchanged. Seed 5 now takes 46 s (simulated).

**Still open.** Over 40 seeds, the slowest epoch exceeds a minute on seeds 18 and 21, with 70 and 65 s. Before the fix it did on three.

**Test.** `tests/consensus/test_bare_quorum.py`.
