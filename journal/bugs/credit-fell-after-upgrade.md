# Credit fell after an upgrade

**Found by** a developer, in an upgrade of 42 real processes. The ended run showed 3,015 credits and the successor's genesis 2,937. One node reported 76, then 72, and 76 again at epoch 4.

**Cause.** Members prove their open tasks after the last block, and each node adds the proofs that it holds. The successor's genesis must be the same at all nodes, so it follows from the last block alone.
That credit returned only with blocks, which took [about 250 epochs](migration-open-credit.md) among 4,000 members. The same held for a migration by a node that lacked some proofs.

**Fix.** A node copies the proofs of its retired runs into the successor's store. The status, the API, `MeshClient` and `loom credits` add those whose tasks are still open, at every epoch, so no total falls.
Clients fetch them from `/v1/late-proofs` and verify them, as for a finished run.

| Option | Why not |
|---|---|
| Put the proofs into the genesis | Nodes hold different ones, and would derive different runs |
| End the run only after all credit is settled | Every upgrade would pause the training for a period, and absent members would still prove later |
| Apply all proofs to each requested state | Thousands of signatures per request. They are applied once, to the initial state |

An independent tester found that a proof after the successor's own end then changed its earlier epochs too, so no range held that credit. Such a proof now counts only in the last epoch.

**Cost.** Until blocks hold those proofs, a node that lacks one reports less than another, as it did for the ended run. An observer of the successor shows only the chain's credit,
and so does the ended run when a successor's node serves it.

**Test.** `test_credit_does_not_fall_in_a_successor_whose_genesis_lacks_late_proofs`.
