# Open credit was lost at the end of a run, in a migration, and to later absentees

**Found by** the developers, as the remainder of [absent-member-loses-credit.md](absent-member-loses-credit.md).

**Cause.** A proof needed a further block of the same run, and an entry among a limited number of absentees.

| Option | Outcome |
|---|---|
| Credit all open tasks without a proof | Credits the dozen tasks between a crash and the eviction, which the node never ran |
| Reopen a finished chain for a proof | Needs a quorum after the volunteers have gone, and makes "finished" revocable |
| Keep one hash per displaced key | Its owner would have to fetch the old commitments, possibly from a retired run |
| **Archive each task with its commitment** | Chosen |

**Fix (protocol 2).** An archived task belongs to a key hash, and a `LateProof` opens it without a period, an account or a run id.
Displaced absentees move to the archive, which no block iterates. A successor's genesis inherits it, with all tasks that the migration
does not credit itself, and a node reads its results from its retired stores. The nodes of a finished run exchange and store the proofs.
The API, the client, `loom credits`, the status and a later migration apply them to the last state.

A tester found that a migration from a node which had missed a proof revoked its credit. Followers now submit the proofs of their
retired stores.

**Cost (calculated).** About 36 bytes per key, beside the 21 of its expired account, and at most seven per group and epoch, in the state and
in a successor's genesis, for good. If 30% of 4,000 nodes crash each hour and never return, that is about 50 MB after 50,000 epochs, a fifth
of a client's limit. The first version stored the commitments per key, which took 190 MB.
A finished node sends two small datagrams every 30 s while any task is unproved. Two sources of a finished run can differ until
they have exchanged their proofs.

**Limit.** Only the owner's store shows which tasks it ran, so the owner must return with it.

**Result.** On real processes, a killed member had credit 15 for 18 tasks, and 18 once it returned, after the end and after a migration.

**Tests.** `tests/chain/test_open_credit.py`, `tests/membership/test_late_credit.py`, `tests/api/test_late_proofs.py`.

In protocol 3, [one table](../open-credit-table.md) replaces these records.
