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

**Its regression.** An independent tester showed on four real nodes that a mesh whose other members are all behind symmetric NATs now spent its remaining epochs on empty blocks (32 of 34), where it had paused.
The relay carried the votes for blocks, but only a punchable member is a second collector. A member now accepts an offer only while its peer table lists a punchable member.
The receiver decides. A first attempt checked at the sender, and failed on real nodes (35 of 36 blocks empty): the genesis presumes that founders are punchable, and the full node could not store the blocks that corrected this. It misses evictions too.

In 200 usual epochs, four simulated nodes finalized 17 to 25 empty blocks before, and none now. Four real runs paused after at most six empty blocks. The cost is the pause, which ends when the disk has space.
Tests: `test_mesh_without_a_punchable_member_spends_no_epochs_while_the_disk_of_its_public_node_is_full` and `test_relayed_mesh_pauses_after_the_eviction_of_its_last_punchable_member`.

A punchable member below 0.6 of the planned rate was no collector either. It now is if none is faster, and 5 to 14 of 24 simulated blocks are empty instead of 22 or 23.

**Still open**, with expected failures in the same file:

- With two public nodes, of which one is full and the other full or crashed, neither offers to relay, and a quorum that needs a member behind a symmetric NAT halts (an independent tester, on seven real nodes).
  Offers alone would not do, since both collectors have failed. Where the quorum needs no relay, 22 of 24 simulated blocks are empty with two full disks, and 20 of 24 with a crash.

A node whose disk had been full also waited for the next round, because a failed write of the default block was never repeated. It now tries once per epoch:
`test_node_whose_disk_was_full_votes_for_the_default_block_without_a_further_round`.
