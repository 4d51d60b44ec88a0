# A member that stayed offline lost the credit of merged work

**Found by** the developers, as a remainder of [credit-needs-absent-peers.md](credit-needs-absent-peers.md).

**Cause.** A period expires 20 to 35 epochs after it closes, and took its commitments with it.

| Option | Outcome |
|---|---|
| Prove the commitment against the history root | A block, its path and its manifest exceed the stand-in's body |
| Give each proof to two peers in advance | Needs no return, but costs traffic in every epoch, and those peers crash or withhold. Not built |
| **Keep the absent key's open tasks in the state** | Chosen. It costs nothing without faults |

**Fix (protocol 2).** From a node's third miss or its removal, the state keeps its uncredited tasks by key hash, so they outlive
its account. The usual `ResultProof` credits them. They expire after 48 blocks at which their owner is present.

The first version kept only the tasks up to the third miss. A returning node replays later ones, and got nothing for those, so the
tasks until its eviction are kept. A proof in the very block in which its period expired was credited but shown in no state.

A newcomer of gossip rounds could not open a commitment, because it lacks its group's sketch. The first six bytes of a commitment
now cover only the key. A false proof needs 2^48 key derivations, far more than the tasks cost. The other two bytes cover the sketch.
More never protected it, because a captured group can attest the true commitment with any sketch.

**Cost (calculated).** About 30 bytes per task, or 500 per crash in a small mesh, until the key returns. The state holds one absent key
per account, at least 256, and then drops the earliest. With 4,000 nodes and 30% of them crashing for good each hour, that is after
three hours or more.

[A later fix](archived-credit.md) removes that limit, and covers a node that returns after the run has finished or was migrated.

**Result.** On real processes, a killed node had credit 20 for 23 tasks, and 23 after it returned 80 epochs later.

**Tests.** `tests/membership/test_simulated_credit.py`, `tests/chain/test_result_proofs.py`.

In protocol 3, [one table](../open-credit-table.md) replaces these records.
