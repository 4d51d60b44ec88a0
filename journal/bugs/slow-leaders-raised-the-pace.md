# Slow leaders raised the pace of the whole mesh

**Found by** `test_default_plan_absorbs_a_fifth_of_slow_nodes_on_another_seed`, after other changes had altered its draws.

**How it showed (simulated, 40 nodes, a fifth at a tenth of the speed).** On seed 1, the median node locked each block after about 4 s, and then held its commit vote for 2 s. Epochs were 18% longer than without slow nodes.

**Cause.** A leader's `PaceDeclaration` had its own task as a lower bound, so that the evidence for a base outlasts a task. Three of the first four declarations came from slow leaders: 9, 15 and 18 s, in a mesh with epochs of 6 s.
Voters wait for 0.65 of the pace, and apply the largest of the latest six. The bug is as old as that bound; the earlier draws hid it.

**Fix.** The bound is now the shorter of the leader's task and the time that its group needs for an attestation. Seed 1 gives 8%. The epochs of the meshes without slow nodes did not change on the two seeds that we compared.

**Cost.** While slow leaders set the pace, slow nodes could confirm a base for longer. They now never can.

**What remains.** Seed 2 gave 15.2% over 30 epochs without such a wait, and now 13.6%, which is a new draw more than a gain. There the uplinks are up to 92% busy, and slow nodes must also download their own group's sketch: the parts take 11% more bytes.

**Test.** `test_leader_that_its_group_outpaces_declares_the_pace_of_the_mesh` in `tests/sync/test_pace.py`.
