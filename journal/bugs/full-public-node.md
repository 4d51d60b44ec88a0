# A full disk on the only public node halted the mesh

**Found by** an independent tester, on five real nodes.

**Symptom.** The other four were a quorum and had paths to each other, but finalized nothing, and advised no action.

**Cause.** The public node could not store a block, so it never opened the next epoch, and only buffered the votes. Members served as substitutes only if a node without an account could introduce them.

**Fix.** A listed public node that answers datagrams, but acknowledges no vote until the round has expired, counts as such an introducer. Only its messages about the open epoch end the substitution.

That alone gave empty blocks for good (simulated): the last public node is never evicted, and it was the only collector of attestations. With one public node, one member that can punch holes is now the last collector.
Five simulated nodes then lose one epoch of 24 s, and merge in every later one at their usual 3 s.

**Cost.** In a mesh with one public node, a repeated vote for an attestation also goes to that member. Members behind symmetric NATs cannot reach a substitute, so the others must form the quorum.

**Test.** `test_mesh_continues_while_the_disk_of_its_only_public_node_is_full` in `tests/consensus/test_recovery.py`.

**Open.** An independent tester showed on five real nodes that the mesh still halts, until the disk has space, if the quorum needs a member behind a symmetric NAT. That member selects a substitute, but has no path to it:
`network/relay.py` sends envelopes only through a node outside the registry, and only while no registered public node answers. The full node is registered and answers. A fix must let consensus switch the transport
of all three nodes to that relay, which was too large for this release. Test: `test_member_behind_a_symmetric_nat_votes_while_the_disk_of_the_only_public_node_is_full`, an expected failure.

A node whose disk had been full also waited for the next round, because a failed write of the default block was never repeated. It now tries once per epoch:
`test_node_whose_disk_was_full_votes_for_the_default_block_without_a_further_round`.
