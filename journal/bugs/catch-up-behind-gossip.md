# On saturated uplinks, a suspended member never caught up

**Found by** an independent tester, on real processes: among eight nodes at 32 kbit/s, one that was suspended for 6 s fell 25 to 33 epochs behind in 6 of 10 runs. Release 0.3.0 did not.

**Cause.** The pacer's priorities are strict, and a catch-up had the priority of bulk data. Release 0.4.0 put gossip and short parts ahead of that, and with the votes they can fill a link. The share that a server guarantees to downloads then got no link time.

**Fix.** The urgent and the guaranteed bytes of a catch-up precede gossip. Quotas bound both. A minimum share for all bulk data would instead delay votes or merges in every epoch, not only during a catch-up; it was not built.
A mesh with many servers guarantees no share, and is unchanged.

**Cost.** During a catch-up, those bytes also precede the server's sketches.

**Test.** `tests/sync/test_busy_uplinks.py`.
