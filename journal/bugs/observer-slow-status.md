# One slow status froze an observer

**Found by** an independent tester. A second source sent its status at 20 kB/s. The observer stayed at epoch 2 while its first source reached 39, and named no
source.

**Cause.** The thread of the tip polled all sources in turn, and a response could last as long as it averaged 10 kB/s.

**Fix.** Each source has a polling thread, and a poll has 5 s in all. That limit now also covers headers, silence and `Retry-After`.

**Cost.** One thread per source.

**Tests.** `test_slow_status_is_abandoned_and_named` and `test_hanging_poll_does_not_stop_the_other_source` in `tests/observer/test_follower.py`.
