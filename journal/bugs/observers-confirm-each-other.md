# Two observers kept each other's old tip current

**Found by** an independent tester. 75 s after their only node was killed, both served epoch 4 as `latest`, with the mesh at 35.

**Cause.** An observer's `is_caught_up` counted as a new confirmation.

**Fix.** The status has `confirmation_age_seconds`, which the next observer inherits. A confirmation dates from the start of its request.

**Cost.** Each observer in a chain uses up about one poll interval of the validity.

**Tests.** `test_observers_do_not_renew_each_others_confirmation` in `tests/observer/test_follower.py`.
