# An observer with three honest sources never got the weights

**Found by** an independent tester. Each source alone supplied them in 20 s.

**Cause.** With several sources a download has a timeout, which doubles after a round of failures. Each skip to newer entries reset it, and changed the weights
to download.

**Fix.** Only new weights reset the timeout.

**Cost.** None.

**Tests.** `test_new_entries_do_not_shorten_the_time_for_slow_weights` in `tests/observer/test_follower.py`.
