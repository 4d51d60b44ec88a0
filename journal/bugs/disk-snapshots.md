# A quorum restored from disk snapshots forked the run

**Found by** the developers, as the limit of the [store markers](copied-store.md): a snapshot restores them too, and a store that only
0.2.0 has run has none.

**Symptom.** In the simulator, a quorum was restored from epoch 4 at epoch 9, while the other members kept running. With 4 to 22 nodes,
18 of 32 runs forked.

**Cause.** Three confirmations ended a start, and restored nodes gave them to each other. A single claim of a longer chain was outvoted.

**Fix.** `node/rollback_check.py` runs before the first signature of a process.

1. The node asks the aggregators of its votes for its own latest template, proposal and votes. If its log lacks one, it discards the log,
   and registers with a nonce. A certificate of a later view of the log's epoch now has that effect too.
2. Unless every confirming peer has seen a vote since its own start, the node polls up to twelve members and three other contacts, three
   times each. One that claims later epochs must send the commit certificate of the node's open epoch. The node then casts no vote there.
   That certificate holds signatures of over a third of the registry, so too few restored nodes keep their logs to form a quorum.
3. A snapshot can predate the first start. A founder therefore delays its first commit vote while its polls are unanswered, for as long.
   It knows no address behind a NAT, so only a public member can stop it, and its prepare vote can conflict.

| Tried | Outcome |
|---|---|
| Poll all members, and wait for a claimant's entries | 16 of 32 still forked or voted twice. In the pause, the running member had spent its serving budget. A certificate is charged to consensus, which never closes |
| Start the view timers after the check | A restart of 31 nodes without two leaders took over three epochs. The waits now overlap |
| Wait for every member | Rejected: one crashed node would halt a restarted mesh |

An independent tester of the protocol found that a member which had joined after the snapshot was ignored, and that the halted nodes
advised no action. Its ticket now suffices for its claim and certificate, and the status names `loom migrate`. The restored nodes
cannot know its address, so it must contact them during the check.

With the fix, none of the 32 runs forked.

**Cost.** One round trip per start. After a restart of all nodes with one absent, up to twelve message delays, at least 4.5 s. The restart
above took 9.5 to 10.2 s instead of 9.5 to 9.7 s (simulated). A restored quorum now halts until `loom migrate` continues the run.

**No fix is possible** if the restored quorum reaches no other member. Compare two runs: in one, all nodes are killed and a quorum
restarts. In the other, snapshots are taken at that moment, the mesh goes on, and later the same quorum is restored while the rest is down.
The quorum has the same disks and messages in both, and must resume in the first. A sole founder restored from before the first join
is such a quorum. A [snapshot with memory](memory-snapshots.md) has no start.

**Test.** `tests/consensus/test_rollback_check.py`.
