# Nodes disagreed on the credit of a retired run

**Found by** an independent tester's record of clients' requests.

**Symptom.** After a migration, a restored node answered `loom credits URL --run-id OLD` with 14 where its peers said 17.

**Cause.** The proofs that arrive after the end of a run are in no block, so neither repair nor handover copied them.

**Fix.** The successor's genesis holds the proofs whose credit it inherits, and every node serves exactly those for the retired run. A proof
that only a follower knew is credited by a block of the successor instead, so it counts once over both runs.

An independent tester of the fix found that a migrated directory still read its own proofs until its node had started, because it had no
summary of the retired run. The reader now derives that summary.

Repairing the record between peers was rejected: a node cannot tell when it has all proofs.

**Cost (calculated).** About 250 bytes of `genesis.json` per proof.

**Tests.** `tests/cli/test_successor_credit.py`, `tests/membership/test_late_credit.py`.
