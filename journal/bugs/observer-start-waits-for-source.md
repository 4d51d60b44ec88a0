# An observer's first start waited an hour for one source

**Found by** an independent tester. The first source was catching up and behind the trusted checkpoint. The healthy second one was never asked.

**Cause.** Each source was opened with the timeout of a request for weights.

**Fix.** While another source remains, each gets a turn of 10 s, which doubles in every round.

**Cost.** A source that needs longer repeats its work, which at most doubles its time (calculated).

**Tests.** `test_first_start_does_not_wait_for_a_source_that_is_catching_up` in `tests/cli/test_observe.py`.
