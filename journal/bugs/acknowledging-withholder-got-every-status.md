# An aggregator that withheld the lock got every status

**Found by** the test of a bare quorum on sixteen seeds, after changes of timing had redrawn it.

**Symptom.** On seed 5, an epoch took 98 s. Two voters got the lock of view 0 over 20 s after the others, and the next view failed too.

**Cause.** A waiting node asks one public node in turn for what it lacks, and also the latest aggregator that has acknowledged its vote. Two of the five public nodes had stopped, and two withheld certificates.
Those two acknowledged votes, so they replaced the honest one, which had acknowledged first.

**Fix.** The first status goes to the latest one, and repeated statuses to all that have acknowledged a vote of the epoch, in turn. Their number is unchanged. Seed 5 took 32 s then (simulated).
We compared this with turning from the first status on (46 s), from the third (46 s), and never (113 s). Each variant redrew the tests of the cap in outages, and failed at least one.

**Still open.** With the first of those variants, the slowest epoch of 40 seeds exceeded a minute on seeds 18 and 21, with 70 and 65 s. Before the fix it did on three.

**Test.** `tests/consensus/test_bare_quorum.py`.

**Later,** a review found that the turn followed the attempt, which restarts with each round and skips within a retried one. So one aggregator could still get every status there. Retried rounds now count their own turns.
Turning across all waits of the epoch was tried first. It sent the first status after a certificate to stale aggregators, and the first epoch of `staggered` 19 took 209 s instead of 119, with overruns (simulated, one seed).
That epoch's default block waited 88 s for full public nodes, which another draw can bring back.
