# The routes of a retired run ignored unknown parameters

**Found by** an independent tester of the clients: `/runs/RUN_ID/v1/credits?last_epoch=5` returned the latest credits instead of 400.

**Cause.** The check covered only paths that start with `/v1/`.

**Fix.** It covers `/runs/` too.

**Test.** `test_invalid_requests_get_client_errors` in `tests/api/test_server.py`.
