# The status said "too slow" 50 epochs after a load had ended

**Found by** a new user's trial of 0.3.0.

**Cause.** The status used the trainer's median of five durations. A node that runs no task never renews it.

**Fix.** The status reports at most the latest duration, and none after more than three epochs without a task. It then says for
how many epochs the node has run no task. Scheduling still uses the median.

**Tests.** `test_node_without_a_recent_task_is_not_called_too_slow` and `test_reported_task_duration_follows_the_first_fast_task`.
