# A path was not retried after its buffer had overflowed

**Found by** a reader of the transport, during the search for memory growth. It was reproduced on the in-memory network, not on real
processes.

**Cause.** If an overflow dropped the message that had just started a path's timer, the fired timer stayed on the path. Later messages for
that peer then got no retry and never expired.

**Fix.** The timer is cleared even if no message waits.

**Test.** `test_path_is_retried_after_its_waiting_messages_have_overflowed` in `tests/network/test_pacing.py`.
