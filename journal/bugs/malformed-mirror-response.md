# A malformed HTTP response ended nodes

**Found by** an independent tester of the clients and connectors.

**Symptom.** A negative chunk size or a bad `Content-Type` from one mirror ended nodes despite a second mirror. Chunk size -1 made
a client buffer 1 GiB. A restart during an outage exited, as did a first start whose connection was refused.

**Cause.** Only the errors of urllib3 were converted, and `http.client` accepts negative chunk sizes. The retry at the start
covered only the manifest.

**Fix.** Every error of a request is a failure of that mirror, and a negative size is refused. The whole start is retried while a
mirror is silent or answers 429 or 5xx.

**Tests.** `test_malformed_response_is_an_ordinary_failure_in_bounded_memory` in `tests/learning/data/test_shards.py`,
`test_starting_node_waits_for_a_mirror_at_every_step` in `tests/cli/test_training_data.py`.
