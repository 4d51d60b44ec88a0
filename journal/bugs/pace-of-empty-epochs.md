# Empty first epochs set a pace at which long tasks could not start

**Found by** the `home_long_tasks` campaign, after the pace had been made to count from its first declaration.

**Symptom.** With tasks of 180 s behind NAT, 3 of 32 nodes started the tasks of some epochs, and 57 to 76% of the updates merged.

**Cause.** The first three epochs of such a mesh have no task and take 7 s. Their leaders declared that time. The pace doubles at most
once in four epochs, so for about 20 epochs the evidence for a base had expired whenever a node finished a task.

**Fix.** Until the chain has three declarations, an epoch without a task gets none. Later, a leader of an epoch with a task declares at
least half of its own task time. The pace of seed 200002 then reached 160 s in epoch 6.

[A much larger task](pace-after-larger-task.md) had the same effect.

**Test.** `tests/sync/test_pace_of_long_tasks.py`.
