# `loom watch` and the metrics were silent on a banned node

**Found by** an independent tester of the clients, in the code.

**Cause.** A banned node's tip is frozen, and it has no stall reason because its phase names the cause. Both read only the stall reason.

**Fix.** `loom watch` prints the ban, and `loom_stalled` is 1.

**Test.** `test_watch_and_metrics_show_that_a_banned_node_has_stopped` in `tests/api/test_monitor.py`.
