# With one public node, most NATs counted as symmetric

**Found by** the campaign of [ordinary events](ordinary-events.md).

**Symptom.** In meshes with one public node, members lagged for good, and 16 nodes took 30 to 500 s per epoch (simulated).

**Cause.** A NAT counted as punchable if two public nodes saw the same port, or one saw the local port. A router that keeps one
mapping but changes the port thus counted as symmetric, and all traffic went through the public node.

**Fix.** After a test with one observation, a node tries to punch a hole to a random member, which then serves as the second
helper. A confirmed class lasts while the router's address does. A restarted node keeps its class in the chain for five tests.
Six of eight failing seeds then passed, and the 16 nodes took 7 to 8 s per epoch.

**Cost.** One lookup per test. A node that has moved behind a symmetric NAT declares that a few minutes later.

**Test.** `tests/network/test_sole_helper.py`. It was not repeated on real routers.
