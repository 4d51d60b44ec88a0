# Rates included stalls and frozen tips

Found by an independent tester of the dashboard. The speed was a sixth of the true one after a stall, and a banned node
showed a moving end time.

**Cause.** The rate always spanned the last 32 samples.

**Fix.** The end of a stall clears the samples. A banned or syncing node has no rate, and a stalled or paused run no end
time.

**Test.** `test_rate_omits_an_ended_stall_and_a_frozen_tip_has_none` in `tests/api/test_monitor.py`.
