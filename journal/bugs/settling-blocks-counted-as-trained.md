# The successor of a finished run of 0.2.0 trained too few epochs

**Found by** an independent tester of the operator's tools: with `final_epoch` raised from 10 to 20, the two runs trained 18.

**Cause.** Protocol 1 counts every block as trained, also those after the last task that settle credit. The successor inherited that count.

**Fix.** `loom migrate` subtracts them. The old `final_epoch` cannot replace the count, since steering may set it below the current epoch.
It also subtracts the pause that precedes a migration, with which a tester saw 236 trained epochs for 185 with a task.
Pauses under protocol 1 that a task followed still count, as they did in that run's learning rate schedule.

**Test.** `test_blocks_after_the_last_task_are_no_trained_epochs` in `tests/cli/test_released_migrations.py`.
