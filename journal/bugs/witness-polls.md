# Polls for the tip's evidence grew with a pause

**Found by** a developer, who split the windows of pauses by the call that sent each message (simulated).

**Cause.** To [report its tip as current](stale-latest.md), each node polled all known witnesses every two epochs, even if they were too
few to prove anything. It also polled a random member in each round, which behind NAT costs the public nodes up to four lookups. All polls
together took 57 of 165 kB in six failed rounds.

**Fix.** Witnesses are polled again only once enough are known. New ones are sought only while some are missing, and in three of four
rounds only among neighbors and public nodes. A minority of seven of 22
nodes now sends 124 bytes of polls and replies per node and epoch duration, from 366.

**Cost.** A paused node that needs unconnected witnesses behind NAT takes up to four times as long to report `is_caught_up` again.

**Test.** `test_minority_that_cannot_confirm_the_tip_polls_rarely` in `tests/sync/test_tip_evidence.py`.
