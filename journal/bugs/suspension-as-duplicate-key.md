# Two suspensions were reported as a second process

**Found by** an independent tester, on real processes. After two sleeps of an hour, the status advised stopping "one of the two" processes.

**Cause.** A long clock jump replaces the session ids, which each peer reports as a conflict. One conflict in 600 s is tolerated, by a clock that stops during the sleep.

**Fix.** A session that replaces its id clears its count of conflicts, as a restart does. A true second process causes further ones within seconds.

**Test.** `test_repeated_suspension_is_not_reported_as_a_second_process` in `tests/network/test_connectivity.py`.
