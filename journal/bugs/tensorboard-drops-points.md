# `loom watch` made TensorBoard drop its earlier points

**Found by** an independent tester of clients: after the watched node was restored, TensorBoard 2.22 no longer showed 29 points.

**Cause.** TensorBoard drops the points at and above the step of each new one. The command wrote step 0 during a catch-up, and the steps of
a successor run start again.

**Fix.** It writes only rising steps, only while the node is caught up, and into one subdirectory per run id. The tester's script passes on
real processes with a restore and with a migration, once it reads that subdirectory.

**Test.** `test_watch_writes_no_step_that_makes_tensorboard_drop_later_ones` in `tests/api/test_monitor.py`.
