# An observer kept a slow source, and fell behind without an alert

**Found by** an independent tester. With a first source that needed 3 s per request, the lag grew to 54 epochs in two minutes, beside a fast second source.

**Cause.** Sources were ranked by their claims, and only a failure demoted one. Any progress reset the stall timer.

**Fix.** Every download demotes its source for nine times its duration; see [the design](../observer-sources.md). A lag that does not fall for the validity of a
confirmation is a stall.

**Cost.** A slow source still gets about a tenth of the time (calculated).

**Tests.** `test_slow_source_gives_way_to_a_fast_one` and `test_lag_that_does_not_fall_is_a_stall` in `tests/observer/test_follower.py`.
