# Mirrors failed behind ordinary servers and CDNs

**Found by** an independent tester. One status 503, or any error for the manifest, disabled `--weights-from`. A firewall refused requests without a
`User-Agent`. A server with clean URLs redirected the file `index`.

**Cause.** Requests to nodes and mirrors used `http.client` directly, and gave 503 the meaning that it has in a node's API.

**Fix.** They now share the data mirrors' urllib3 client. Connection errors, 408, 429 and 5xx are retried for a mirror, also for its manifest, and `Retry-After`
is obeyed. Redirects within the server are followed; another names its target and is not retried. Compressed bodies are decoded within the size limit. The index
is named `digests.bin`.

**Cost.** A mirror that refuses connections delays a start by 1.75 s (calculated). urllib3 must be 2.6.3 or later. The manifest has version 2. Version 1 is still read.

**Tests.** `test_temporary_error_is_retried` in `tests/cli/test_publish.py`, whose server refuses the name `index`, and `tests/api/test_http_client.py`.
