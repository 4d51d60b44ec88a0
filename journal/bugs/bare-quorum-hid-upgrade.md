# An offline node could not verify an upgrade

**Found by** an independent tester, on real processes.

**Symptom.** Two of six nodes were offline, and the one that returned called its ledger too old.

**Cause.** It needs over half of the registry that it knows among the signers of the last block. A certificate has a bare quorum, so that fails once a quarter has left (calculated), not half.

**Fix.** After the upgrade, each node signs a commit vote for that block, and public nodes collect these votes and add them to the certificate that they serve.

| Option | Outcome |
|---|---|
| Require a third of the known registry | Weakens the rule for leaked keys |
| Serve intermediate certified blocks | Each needs its whole parent state, and an installed 0.4.0 cannot read them |
| **More signers in the same record** | Chosen. An unchanged 0.4.0 accepts it |

**Cost.** Each public node asks three peers per epoch for at most 64 rounds, and slows down to an eighth of its cap on average. The list has about 100 bytes per member (calculated).
A node that returns in the first epochs may have to ask again. The collection has not been measured with thousands of nodes.

**Test.** `tests/node/test_upgrade_proofs.py`.
