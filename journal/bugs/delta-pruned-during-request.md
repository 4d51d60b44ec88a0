# Old weights got status 503 when a delta was pruned during the request

**Found by** an independent tester, in 2 of 53 requests to a real observer under faults. The cause was found by reading, and forced in a test.

**Cause.** A request checks that a delta is stored, and may then wait for the time budget before it applies that. An observer that catches up prunes often, also
the deltas that it has just fetched for clients.

**Fix.** The request restores the delta again, within the same deadline. After that it gets 429.

**Cost.** None.

**Tests.** `test_delta_that_is_pruned_during_a_request_is_restored` in `tests/api/test_server.py`.
