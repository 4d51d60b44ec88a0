# Views failed in epochs without a task

**Found by** a run of the demo, in which six of the 17 blocks after the last task followed a failed view.

**Cause.** No delta starts the view timers of such an epoch. Each node waited for twelve of its own measured hops instead, so the
timers started up to 10 s apart. Each then used the short timeout of a mesh that has just resumed, and the votes split over the views.

**Fix.** The wait assumes hops of at most 0.1 s, and the usual timeout applies. Eight simulated nodes failed a view in 8 of 15 paused
epochs before, in 5 of 29 with the timeout alone, and in none of 29 with both changes (one seed).

**Cost.** A paused run finalizes its empty blocks about three times as fast.

**Test.** `tests/exchange/test_epochs_without_tasks.py`.
