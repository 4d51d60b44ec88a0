# A steered task duration was silently limited

**Found by** two independent testers on real processes: after `loom steer train --task-seconds 4`, tasks took 0.4 s. One also saw that nodes over eight times slower than `loom init` assumes all got the same size, so that blocks omitted the slower ones.

**Cause.** Each size stayed within a factor of eight of `sequence_count`, which a change of the duration did not adapt.

**Fix (protocol 4).** The upper limit follows the median group, so it bounds only outliers. A fixed duration has no lower limit. With a measured one, the lower limit applies to the median and scales all tasks alike, so they still end together.
Steering scales `sequence_count` with the duration, since their ratio is the speed of a node that has declared none.

**Cost.** A fixed duration below a task's fixed work gives tasks of one sequence.

**Tests.** `test_steered_duration_*` and `test_groups_far_from_the_configured_speed_get_proportional_tasks` in `tests/chain/test_task_sizes.py`.
