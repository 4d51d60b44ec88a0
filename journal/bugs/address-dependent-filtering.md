# A filtered node was declared public

**Found by** an independent tester of the guards.

**Symptom.** A node whose router admits any port of a contacted host had the class `public`.

**Cause.** With fewer than 32 public nodes, the dial-back comes from the helper that the node has just contacted.

**Fix.** A dial-back from a contacted host confirms only an address that is advertised, in the genesis, on a local
interface, or public in the node's previous record. The last keeps an upgrade or a retest from removing a mesh's public
nodes.

**Remaining.** Such an address behind such a filter still passes. In a small mesh, every host that could send a dial-back
has been contacted, so the filter admits all of them and nothing distinguishes it from an open port.

**Cost.** With fewer than 32 public nodes, a new node behind a forwarded port needs `--advertise` to become public.

**Test.** `test_dial_back_from_a_contacted_host_confirms_only_an_expected_address` in `tests/network/test_connectivity.py`.
