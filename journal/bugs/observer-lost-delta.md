# One lost delta or state stopped an observer

**Found by** an independent tester, by reading the code. An observer with the entry after its tip always asked for that delta, although its source had the
latest weights. A damaged old state gave 503 for ever while the next entry was intact.

**Cause.** Neither read had an alternative.

**Fix.** After three failures, or a skip, the observer downloads the weights. A request for a damaged state makes the node fetch that segment again.

**Cost.** None.

**Tests.** `test_lost_delta_does_not_stop_the_tip` and `test_damaged_old_state_is_fetched_again` in `tests/observer/test_follower.py`.
