# An observer served an old tip as `latest` after a system suspension

**Found by** an independent tester. After a sleep of 40 s, it served epoch 3 for 15 s, with the mesh at 39.

**Cause.** It used the monotonic clock, which omits a suspension on Linux.

**Fix.** It shares the members' rule, which adds each forward jump of the wall clock.

**Cost.** Such a jump gives 503 until the next poll.

**Tests.** `test_confirmation_ages_during_a_system_suspension` in `tests/observer/test_follower.py`.
