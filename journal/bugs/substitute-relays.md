# A node that opened a port could not resume the run

**Found by** an independent tester of the core.

**Symptom.** The only public node was lost. A member advertised a port and the others named it with `--peer`, but
nothing was finalized.

**Cause.** Only nodes that the chain lists as public aggregate and broadcast, and listing one takes a block.

**Fix.** In a stall, a node also sends its votes and broadcasts to up to four accounts with a known public address,
until a listed public node answers. Such a substitute aggregates every range and pushes to its voters. It needs no
directory, agreement or new message.

**Cost.** Up to four more copies of each vote in a stall. A key without an account cannot substitute.

**Test.** `test_member_that_opens_a_port_resumes_a_mesh_whose_public_node_is_lost` in
`tests/membership/test_departure_liveness.py`.
