# Clients waited silently for an hour

**Found by** an independent tester of the clients.

**Symptom.** A node whose peers were offline answered 429 for an old epoch without end.

**Cause.** Any other registered node counted as a source, and the client retried without output.

**Fix.** The node answers 503 after the planned time of 32 epochs, and at least 60 s, without download progress. A failed repair is no usable signal, since a halted chain has no ticks. A client logs a warning after 35 s.

**Cost.** A client must repeat its command after a longer outage of the node's peers.

**Tests.** `test_client_reports_why_it_waits` and `test_wait_for_an_unobtainable_epoch_ends_and_a_later_request_waits_again` in `tests/api/test_old_epoch_requests.py`.
