# Old weights took a whole thread

**Found by** independent testers of the clients and of the history.

**Symptom.** Requests in descending order used 101% of a thread, not 25%.

**Cause.** Only the replay had a time budget.

**Fix.** Loading snapshots, applying deltas and rebuilding states share that budget.

**Cost.** After a burst of 30 s, old weights take up to four times as long.

**Tests.** `test_applying_deltas_is_limited_to_the_time_share` in `tests/api/test_old_epoch_requests.py`.
