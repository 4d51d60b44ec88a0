# Double votes were never banned

**Found by** an independent tester of the guards: over a hundred double votes brought no ban.

**Cause.** Aggregators verified and stored both votes without comparing them.

**Fix.** An aggregator submits an `Equivocation` once it holds two. Before that, we checked how an honest key could sign twice:

| Event | Protection |
|---|---|
| Crash | A vote leaves only after both copies of the log are synced |
| Lost log | The node signs only after a block holds its new nonce, and [never creates a log](restored-founder-fork.md) |
| Restored files | [The copy's log is set aside](copied-store.md) |
| Disk snapshot, restored store of 0.2.0 | [Peers return its signatures](disk-snapshots.md) |
| Key on two machines | None, unless a certificate reveals it. It counts as faulty |

A second vote that arrived after the certificate was at first not compared. Aggregators now retain the votes of 16 epochs, and verify
a late one only if it conflicts. Two votes that reach no common aggregator stay unnoticed, and count towards different certificates.

Evidence went only to the leaders of view 0 and of the current view. After four epochs with failed views in a row, a ban took six epochs (simulated).
Evidence of a double vote now also goes to the next two leaders.

**Test.** `tests/consensus/test_double_votes.py`, which also records every signature during 900 restarts beside a hostile node.
