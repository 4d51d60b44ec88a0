# An observer's stall came too early or too late

**Found by** two independent testers. With epochs of 30 s, `loom_stalled` was 1 for half of the first 100 s. With epochs under 5 s, a stall was reported only
after 15 s.

**Cause.** Before its own three samples, it assumed the cap divided by the uplink. The threshold also had an undocumented minimum.

**Fix.** The estimate starts from the chain's pace and the duration that the daily traffic limit imposes. A stall is three usual epochs plus two poll intervals.

**Cost.** None.

**Tests.** `test_stall_starts_after_three_usual_epochs` and `test_stall_of_short_epochs_has_no_minimum_time` in `tests/observer/test_follower.py`.
