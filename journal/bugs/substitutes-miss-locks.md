# A lock did not spread through substitute relays

**Found by** two tests of [substitute relays](substitute-relays.md), once other message sizes had moved the moment of their crash.

**Symptom.** The only public node was lost after three of the four others had received a prepare certificate. Every later round failed.

**Cause.** The fourth node asked only the registered public nodes for what it lacked, so it never learned the lock.

**Fix.** It asks its substitutes too.

**Test.** The two `..._resumes_a_mesh_whose_public_node_is_lost` tests in `tests/membership/test_departure_liveness.py`.
