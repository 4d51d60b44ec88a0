# The last public node could leave the registry

**Found by** independent testers of the core and of the volunteers' tools.

**Symptom.** After the public nodes had left, restarted members never found each other, and the public nodes could not
rejoin.

**Cause.** Members behind NAT send only to registered public nodes, and registering one takes a block.

**Fix.** The last live public node stays registered when it leaves. Protocol 2 does not evict it for absence either.

**Cost.** The mesh pauses while it has no reachable node. Before, it sometimes went on over punched paths.

**Test.** `test_last_public_node_stays_registered_and_resumes_a_restarted_mesh` in
`tests/membership/test_departure_liveness.py`.
