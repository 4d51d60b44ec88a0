# A falling MTU was never detected

**Found by** an independent tester of the guards.

**Symptom.** After three of eight links began to drop packets above 1,000 bytes, nodes were evicted or the mesh stalled.

**Cause.** A sender never probed a confirmed size again, and a receiver reported the largest size that had ever arrived.

**Fix.** A confirmation expires after four nominal epochs, between 10 and 120 s. A receiver reports the largest size since
the previous probe. A timed memory was rejected, since one loss on a sparse path would have shrunk it. The node-wide size
expires too, and a lower limit replaces a current one.

**Cost.** One challenge and response per busy path and expiry. Detection takes up to two expiries, and needs this release at
both ends.

**Test.** `test_datagrams_shrink_whenever_the_mtu_of_a_confirmed_path_falls` in `tests/network/test_connectivity.py`.
