# Returning nodes repeated a round that the others had ended

**Found by** a developer, in `outage` seed 22, which had [exceeded the cap](replays-await-evidence.md) (simulated).

**Cause.** Twenty of 32 nodes had signed the timeout, and 22 were needed. The twelve restarted ones waited for the delta and then for all
three views by their own timers. The epoch took 63 s, in which the others kept polling and retrying. After a crash of 15 of 24 nodes on
home links, that wait took 95 s.

**Fix.** An aggregator that has held the timeouts of over a third for one usual epoch broadcasts them. A node that has not reached the
last view of that round opens it. Seed 22 then had 64 to 72 instead of 82 kB, together with [fewer repeated votes](repeated-votes.md).

Signing the timeout at once was rejected without a measurement: the last view's block can evict absent nodes, and the default block cannot.

A reviewer saw that the first version also ended a node's wait for the delta. A third of nodes that do not train, and so time out early,
could then have aborted every long task. The views are now skipped only after that wait, and not by a node whose wait ends with the whole delta.

**Cost.** One more broadcast per pause.

**Test.** The two tests of the timeouts of over a third in `tests/consensus/test_voting_rules.py`, and seed 22 in
`tests/consensus/test_liveness.py`.
