# One start with a clock past 2106 prevented every restart

**Found by** an independent tester of the guards.

**Symptom.** The next start exited with a decoding error, whatever its clock read.

**Cause.** The address record's number is the clock's reading. Only decoding checks its 32-bit bound, so peers refused the
record too.

**Fix.** The reading is reduced modulo a little less than 2^32; clamping would leave no higher number for the next record. A
stored record that does not decode is omitted, and the stored sequence clock is kept.

**Cost.** None. That node keeps a sequence clock that is ahead.

**Test.** `tests/node/test_network_state.py`, and `test_node_with_a_clock_past_2106_publishes_its_record` in
`tests/network/test_connectivity.py`.
