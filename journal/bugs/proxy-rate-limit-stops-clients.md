# A proxy's rate limit stopped commands and observers

**Found by** an independent tester. Behind nginx's default `limit_req`, which the manual asks for, commands failed and an observer never caught up.

**Cause.** nginx refuses with 503 and no `Retry-After`, which the client took for a node's answer that it lacks the data.

**Fix.** Status 502, 503 or 504 without a node's error body is repeated every second, for up to 10 s in a row.

**Cost.** A command fails 10 s later if the node behind a proxy has stopped.

**Tests.** `test_error_of_a_proxy_is_retried_for_a_limited_time_but_not_that_of_a_node` in `tests/api/test_http_client.py`.
