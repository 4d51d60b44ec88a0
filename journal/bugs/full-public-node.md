# A full disk on the only public node halted the mesh

**Found by** an independent tester, on five real nodes.

**Symptom.** The other four were a quorum and had paths to each other, but finalized nothing, and advised no action.

**Cause.** The public node could not store a block, so it never opened the next epoch, and only buffered the votes. Members served as substitutes only if a node without an account could introduce them.

**Fix.** A listed public node that answers datagrams, but acknowledges no vote until the round has expired, counts as such an introducer. Only its messages about the open epoch end the substitution.

That alone gave empty blocks for good (simulated): the last public node is never evicted, and it was the only collector of attestations. With one public node, one member that can punch holes is now the last collector.
Five simulated nodes then lose one epoch of 24 s, and merge in every later one at their usual 3 s.

**Cost.** In a mesh with one public node, a repeated vote for an attestation also goes to that member.

**Test.** `test_mesh_continues_while_the_disk_of_its_only_public_node_is_full` in `tests/consensus/test_recovery.py`.

**Second fix.** An independent tester showed on five real nodes that the mesh still halted if the quorum needed a member behind a symmetric NAT. That member selected a substitute, but had no path to it, since only a node
outside the registry forwarded envelopes. The only public node now offers that to its peers every 20 s while its writes fail. An offer lasts 120 s, and no other node can make one.

Five simulated nodes then finalize every block, on three seeds. About every third one takes 20 to 40 s instead of 3, and most of those are empty: the quorum needs all four members, and the public node still has its roles.
Test: `test_member_behind_a_symmetric_nat_votes_while_the_disk_of_the_only_public_node_is_full`.

A node whose disk had been full also waited for the next round, because a failed write of the default block was never repeated. It now tries once per epoch:
`test_node_whose_disk_was_full_votes_for_the_default_block_without_a_further_round`.
