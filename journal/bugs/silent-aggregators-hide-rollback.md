# A restored node signed twice, although running peers held its signatures

**Found by** an independent tester, on real processes, and by a review of the traffic budget.

**Symptom.** Two of five nodes crashed, and a third was restored from a disk snapshot of the open epoch. It proposed and voted again within
5 s, and was banned if its two proposals differed. The only public node of a mesh always did so.

**Cause.** The [rollback check](disk-snapshots.md) asked only the first two aggregators of the prepare vote, and ended after two unanswered
queries. The vote itself had moved on to other relays. A sole public node asked nobody, no aggregator of a commit vote was asked, and a
full window refused the reply.

**Fix.**
- The check follows the candidates of the prepare and the commit vote as the vote did. A silent or restarted one is replaced by the next.
- It also asks the peers that confirmed the ledger, and ends only once a member has answered. Until then it repeats, with a bounded backoff.
- A report holds the lock that the log lacks. That restores a lost lock, and the node's own signature in it proves the rollback.
- Queries and reports are charged like a node's own votes, and a refused query is no attempt.
- After a restart of all nodes, the same query replaces the polls. The public nodes divide the registry, so that two ask each member.
  Random samples of twelve missed a given member behind NAT with a probability of about 9% at 20% public nodes (calculated).

| Considered | Why not |
|---|---|
| Wait for every peer that has answered a poll | One hostile peer would keep the node from voting |
| Replace restarted candidates after a restart of all nodes too | Every node would open a path to each of up to 34 candidates |
| Sign nothing in the open epoch after a start | A restarted bare quorum would never resume |

The first version halted a mesh of three whose only public node started first: its later rounds had nobody to ask, since it needs no
confirmation and is its own aggregator. An existing test of real processes showed that. Those rounds now ask the members again, and so does a member's poll.

**Cost.** About seven queries per start instead of two. The query names what the log holds, so an honest report is now empty. The queries
are expensive after a restart of all nodes, when each needs a new path (simulated: `restart-240.toml` with the kill at block 3, seed 22):

| Variant | Queried peers, sent queries | Overruns in the restart's window |
|---|---|---|
| All of the above | 4,567, 10,987 | 5 |
| Nodes behind NAT sample no public nodes if there are over 36. Under a third would then ask a given one, so only the broadcast of its certificate protects | 2,678, 6,800 | 5 |
| Also, substitutes and commit aggregators are asked only once a peer is known not to have restarted (chosen) | 2,106, 4,957 | 3; seed 21: 5 |
| No queries, for comparison | None | 0 |

The overruns are at public nodes, by up to 17%, and consist mostly of handshakes. Safety outranks the cap, so they stay open.

**A late or silent holder.** A peer may hold a signature but answer no query in time, while another member answers without it. Such a peer now sends that signature
unasked once a handshake shows it the [new process](memory-snapshots.md#a-clock-that-stands-still), and that handshake precedes any vote to it.

No fix is possible for a holder that is cut off or withholds it. The node then has the same disk and messages as one that never signed and whose aggregator has crashed or is hostile.
That node must vote, or one fault would halt a bare quorum. The expected failure is `test_restored_node_signs_nothing_although_the_holders_of_its_signatures_withhold_them`.

**Test.** `tests/consensus/test_rollback_check.py`: crashed aggregators, silent peers, full windows, the commit vote, the sole public node
and the coverage of the registry. A simulated restore of 59 of 60 nodes forked neither before nor after the change, on four seeds.
