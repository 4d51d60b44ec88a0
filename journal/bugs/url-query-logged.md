# The query of a URL was logged, and not sent

**Found by** an independent tester. With a signed URL in `--weights-from`, the server received no signature, and the log had it in a request that was never
sent.

**Cause.** Requests used only the path, and `redact_url` removed only passwords. Mirrors of the training data had the same fault.

**Fix.** `join_url` appends a route before the query, which every request sends. `redact_url` removes queries and fragments, also from urllib3's warnings. The
text of a server's error is omitted if the URL has a query, since it may quote that.

**Cost.** A node's URL with a stray query now gets status 400.

**Tests.** `test_requests_have_a_user_agent_and_the_query_which_is_never_printed` and `test_redaction_removes_a_query` in `tests/api/test_http_client.py`.
