# Credit took over five epochs in a small trusted mesh

**Found by** an independent tester, with eight and ten real nodes and `max_hostile_fraction = 0`.

**Symptom.** Some credit took six epochs. Simulated, it took up to nine among 16 nodes, and up to 16 with tasks shorter than the network's epoch.

**Cause.** Each node is a group, and a period had half as many epochs as there are groups. Only meshes with periods of one epoch sent receipts to the leaders and repeated them.

**Fix.** Up to 16 nodes, a period has at most three epochs, and receipts take the prompt path. With tasks of 10 s, no credit took over five epochs among 8, 10 or 16 nodes (simulated, one seed each).

**Still open.** Where tasks are shorter than the network's epoch, 16 of 680 credits took six (simulated, four meshes). Periods of two epochs would need half as many receipts again.

**Cost.** A third more receipts among 8 trusted nodes, and 2.7 times as many among 16. The time of 24 epochs changed by under 2% (simulated).

**Tests.** `test_trusted_mesh_credits_every_task_within_five_epochs` in `tests/membership/test_simulated_credit.py`. `test_trusted_mesh_credits_short_tasks_within_five_epochs` is an expected failure.
