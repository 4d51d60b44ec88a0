# A request for an epoch that no node holds never got status 503

**Found by** a tester of the core: two restored nodes answered 429 for 240 s.

**Cause.** Any progress of the history repair restarted every client's timeout, also progress on the node's own share or on another
client's epoch. A request for a delta had no timeout at all while its replay lacked an entry.

**Fix.** The timeout restarts only with progress on the client's own request, or on a request that is queued before its first attempt.
A request for a delta fails once peers supply neither the delta nor what the replay needs.

**Tests.** `tests/api/test_old_epoch_requests.py`.

**Not reproduced.** The 240 s did not recur. With one lost entry and one restored node, real processes answered 503 after 60 and 87 s
before the fix, and after 69 s with it. Both causes come from the code, and only the unit tests show them.
