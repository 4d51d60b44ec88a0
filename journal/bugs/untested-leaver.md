# A restarted public node left without a handover

**Found by** the campaign of [ordinary events](ordinary-events.md), seed 10073.

**Symptom.** The sole member restarted. A member behind NAT registered, three epochs behind, and the first one was told to leave. It
exited after two seconds, and no running node held its latest epochs.

**Cause.** Only members test a node's reachability, so the sole member had no result. It presumed a symmetric NAT, which can connect
to no node behind NAT, and so found nobody to hand over to. Any public node had that gap just after a start.

**Fix.** Until its test ends, a leaver presumes the reachability that the chain records for it. Downloads and serving keep the cautious
assumption, which only delays them until the next test.

**Result.** On real processes, the leaver waited for no holder before the fix, and for one with it (one run each).

**Tests.** `test_public_leaver_hands_over_to_members_behind_nat_before_its_reachability_test_ends` in `tests/sync/test_handover.py`, and
seed 10073 in `tests/testbed/simulator/test_ordinary_events.py`.
