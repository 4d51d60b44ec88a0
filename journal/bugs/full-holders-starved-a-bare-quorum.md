# Full holders served no part to the last voters of a bare quorum

**Found by** `test_failing_views_with_a_payload_of_12_kb_stay_under_the_traffic_cap`, seed 23, after other changes had redrawn it. All figures are simulated, with 32 nodes.

**Symptom.** After a partition, one epoch took 149 s, and windows reached 111 kB.

**Cause.** The quorum needed all 22 nodes that were current. Three lacked a part. The holders that they asked had reached the level of parts at 61 kB, which [only a node that lacks one](full-voter-refused-its-last-part.md) could pass.

**Fix.** While 15% of the nodes are absent, the holders of an overdue block pass it too, until a lock or their timeout. That alone failed on the next draw: the last voter's queries needed the credit that
full holders had revoked. So in such a small mesh, the open block's chunks and the requests for them need no credit, and later parts and operations leave room for them.
The same fault on a new seed had 12 overruns of up to 116 kB without this second part, and at most 76 kB with it.

**What failed.** Refusing no vote in such a mesh shortened the epoch to 96 s, but the three still could not vote. Neither a higher level for parts nor deferring all later epochs kept the cap.

**Cost.** Such a window has less room for failed views.

**Test.** That one, and `test_full_voter_serves_the_parts_of_an_overdue_block_only_near_a_bare_quorum`.
