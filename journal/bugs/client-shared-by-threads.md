# Threads that shared a client called an honest node invalid

**Found by** an independent tester. Concurrent calls of `fetch_weights` raised `ChainError`.

**Cause.** They advanced one light client's verified state at once, so an entry was checked against the wrong parent.

**Fix.** Verification holds a lock. Downloads of weights do not.

**Cost.** None.

**Tests.** `test_threads_share_a_client` in `tests/api/test_client.py`.
