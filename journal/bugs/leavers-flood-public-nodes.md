# Deregistered leavers flooded the public nodes with proofs

**Found by** an independent tester, on real processes.

**Symptom.** After two waves of clean departures, the only public node received up to 50 kB of proofs in an epoch. Views failed, and 6 or 7 of 30 blocks were empty.

**Cause.** A deregistered node has no broadcast edges, so it sent every due proof, one for each row, to the public nodes in every epoch. The failed views kept those proofs from a block.

**Fix.** Such a node has at most two proofs outstanding, and repeats each after 1, 2, 4 and then every 8 epochs. A leaver whose proofs no block takes sent 96 in 16 epochs, and now at most 8 (simulated).
Counting every removed account with open tasks in the senders' draw was rejected: most of those have crashed, and would make each leaver of a large mesh wait for its slot.

**Cost.** A leaver with many rows proves two at a time.

**Test.** `test_deregistered_leaver_rations_the_proofs_that_no_block_takes`.
