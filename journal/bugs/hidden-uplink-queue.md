# Control messages queued for seconds in the router of a slow uplink

**Found by** simulations on home links, which evicted running nodes with a quarter of the planned uplink.

**Cause.** The pacer lets a control message leave two datagrams early. With steady control traffic, that lead became a standing queue
outside the node: 5 s at 490 bytes a second. No priority applied there, so a `Presence` arrived late. Request timeouts did not see
it either, so a lagging node cancelled half or more of its requests.

**Fix.** The lead is at most 1.4 s, which changes nothing from the 1M model's planned rate upwards. Of two nodes with 15% of that
rate, both were evicted within 60 epochs before, and neither after (16 simulated nodes, one run each).

**Open.** A tenth of the stand-in's rate is 196 bytes a second, and a member's votes and heartbeats alone take 177 in the test's epochs
of 4 s. Such a node cannot keep up, and keeping it registered would raise the quorum without adding a vote. Dropping its polls, queries and
announcements behind a queue of 1 s only postponed the eviction: it was still 26 epochs behind at epoch 50. The limit is this absolute rate,
not the share. With four times the rate and payload, nodes with a tenth stay registered, and with sixteen times, so do those with a twentieth
(one simulated run each). `tests/membership/test_slow_uplinks.py` has both cases.

Under protocol 3, two nodes with a twentieth held the weights of epoch 1 at epoch 60, although they had been evicted and sent no votes: every entry and
part of a catch-up costs a request. With a tenth, both were 5 to 8 epochs behind, and one had been evicted and had returned (one simulated run each).

**Test.** `test_control_messages_build_no_long_queue_beyond_a_slow_uplink`.
