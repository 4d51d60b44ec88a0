# Requests reached a data mirror during its `Retry-After`

**Found by** an independent tester. Four nodes sent 67 such requests, where the 16 concurrent reads of each allow 64.

**Cause.** The delay belonged to a `ReplicatedStore`, and a process opens several for one mirror: for the data, for the check of a location and for the initial
weights. This was found by reading the code; the original run was not repeated.

**Fix.** All stores of one URL in a process share the delay. Requests that are already in flight still arrive.

**Cost.** None.

**Tests.** `test_retry_after_holds_for_all_stores_of_a_mirror` in `tests/api/test_http_client.py`.
