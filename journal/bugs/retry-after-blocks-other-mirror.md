# One mirror's `Retry-After` blocked another

**Found by** an independent tester, in [a fix](retry-after-per-store.md) that no release has. Two URLs had an `@`, one mirror answered 429, and training stopped.

**Cause.** The shared delay was keyed by the redacted URL, which was the same for both.

**Fix.** The key is the URL that is requested.

**Cost.** None.

**Tests.** `test_retry_after_does_not_hold_for_another_mirror` in `tests/api/test_http_client.py`.
