# The loss curve stayed incomplete without a note

Found by an independent tester of the dashboard. It had 8 of 43 points after nine minutes, or started late.

**Cause.** Computed points before a missing checkpoint were hidden. By the code, the cached tip also expired while the
evaluation slept, so each point replayed from the start.

**Fix.** Polling renews the cache, no point is hidden, and the chart says which checkpoints the node lacks. The long run
was not repeated.

**Test.** `test_polling_keeps_the_tip_from_which_the_curve_continues` in `tests/api/test_monitor.py`.
