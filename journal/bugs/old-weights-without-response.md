# Requests for old weights got no response for minutes

**Found by** independent testers. Two had no answer within 60 s. An observer rebuilt weights from before its first snapshot from epoch 1 on.

**Cause.** Only the wait for a missing delta had a timeout, but not the queue, the throttle or the stored deltas. Requests for missing entries had no limit on
their number.

**Fix.** A request for weights or an old state gets status 429 after 25 s. Its work continues for 10 s, in which the repeated request takes it over with its
position in the queue. A plain timeout was rejected, since a step that outlasts it would never finish. At most 24 requests wait for entries. An observer
downloads distant weights from a source.

**Cost.** A client that does not repeat a request after 429 no longer gets weights that take over 25 s.

**Tests.** `test_slow_rebuild_gives_status_429_and_the_repeated_request_takes_it_over` and the two tests after it in `tests/api/test_old_epoch_requests.py`, and
`test_distant_old_weights_come_from_a_source_without_their_deltas` in `tests/observer/test_follower.py`.
