# A space or an `@` in a URL exposed its signed query

**Found by** an independent tester. With a space in a mirror's path, `/v1/status` showed the query. With an `@` in the query, `loom init` printed the rest of it.

**Cause.** An expression for free text, in which white space ends a URL, also redacted single URLs. A second function split at the last `@`. The API served
the messages of data errors whole, with local paths and the hosts of mirrors.

**Fix.** `redact_url` parses one URL with `urlsplit`, and omits whatever is ambiguous. The expression remains, as `redact_text`, for the messages of libraries.
`/v1/status` and `/v1/losses` report only that a read of the data has failed, and the HTTP status.

**Cost.** `loom status` and the dashboard refer to the node's log for the location. A URL with an `@` in its query is printed without its host.

**Tests.** `test_one_url_is_redacted_whatever_its_characters` in `tests/api/test_http_client.py`, and `test_data_errors_name_no_path_or_mirror` in `tests/api/test_server.py`.
