# The HTTP server lacked two required forms

**Found by** an independent tester. A client that sent `Expect: 100-continue` got status 408, and a target in absolute form got 404.

**Cause.** h11 leaves both to its caller.

**Fix.** The server sends status 100, and strips the scheme and host.

**Cost.** None.

**Tests.** `test_client_that_expects_status_100_gets_it` and `test_target_in_absolute_form_is_served` in `tests/api/test_server.py`.
