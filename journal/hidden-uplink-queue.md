# Control messages queued for seconds in the router of a slow uplink

**Found by** simulations on home links, which evicted running nodes with a quarter of the planned uplink.

**Cause.** The pacer lets a control message leave two datagrams early. With steady control traffic, that lead became a standing queue
outside the node: 5 s at 490 bytes a second. No priority applied there, so a `Presence` arrived late. Request timeouts did not see
it either, so a lagging node cancelled half or more of its requests.

**Fix.** The lead is at most 1.4 s, which changes nothing from the 1M model's planned rate upwards. Of two nodes with 15% of that
rate, both were evicted within 60 epochs before, and neither after (16 simulated nodes, one run each).

**Open.** At a tenth of the rate, polls and requests alone fill the uplink: `tests/membership/test_slow_uplinks.py`.

**Test.** `test_control_messages_build_no_long_queue_beyond_a_slow_uplink`.
