# Each retired run had its own quarter of a thread

**Found by** an independent tester of clients, in the code. It was reproduced in the test below, not on a real node.

**Cause.** The API built one time budget per run, so each migration raised the limit on recomputing old epochs.

**Fix.** All runs share one budget.

**Test.** `test_retired_run_shares_the_time_share_of_the_current_run` in `tests/api/test_old_epoch_requests.py`.
