# `mesh.daily_traffic_bytes` ended at 2 GB

Found by an independent tester of pruning. `loom plan` refused 30 GB.

**Cause.** The field had the 31-bit bound of counts.

**Fix.** The bound is 2^53. The encoding is unchanged.

**Test.** `test_plan_accepts_the_daily_allowance_of_a_home_connection` in `tests/cli/test_node_service.py`.
