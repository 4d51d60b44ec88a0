# A node restored with its memory signed with a rolled-back vote log

**Found by** the fault study, among the known issues that have a fix.

**Symptom.** In the simulator, a quorum of 4 or 13 nodes was frozen at epoch 4 and restored at epoch 16, while another member ran.
All 6 runs forked or voted twice. A single restored node voted again in an epoch in which it had voted, in 3 of 3 runs.

**Cause.** The [rollback check](disk-snapshots.md) ran once per process, and such a snapshot is restored without a start.

**Fix.** `node/clock_jumps.py` reads the clock before each event, and again before a signature is stored or released. After a gap of
over 10 s, `SigningGuard` treats the process as newly started: peers confirm the ledger again, and a new rollback check follows. The
real node's clock includes forward jumps of the wall clock, so either clock reveals the gap.

A snapshot with a pending recovery nonce skipped the check, with or without memory, although that nonce may since have started a log.
It is now checked too.

| Tried | Outcome |
|---|---|
| Confirm and check again, but keep the observations of the tip | 3 of 3 runs with 13 nodes still forked. The restored nodes reported finite ages, which peers take as proof of a node that has not restarted, so nobody polled the running member |
| Measure how late one timer fires | Rejected: a queued message can precede it, and a backlog of a busy process would count as a jump |
| Only repeat the queries | Rejected: the node would check the epoch in which it was frozen, and then sign in the next |

**Cost.** A node that was suspended for over 10 s shows `syncing`, and votes two round trips later. A mesh that was suspended as a
whole resumes like one that has restarted.
On four real processes, each had caught up 0.5 to 0.7 s after a pause of 15 s.

**Not covered.** A guest whose clocks both continue from the snapshot sees no gap until its wall clock is corrected, and can sign before
that. Neither is a restore within 10 s detected. The limits of the check itself remain.

**Test.** `tests/consensus/test_rollback_check.py`.

## It returned with the handshake

Once a reply needed a reset and a handshake, 2 of 20 seeds with 4 nodes and 1 of 10 with 13 forked or voted twice (simulated). The one
running member retransmitted its last 10 s of messages to every restored peer, and its replies waited up to 6 s behind them. The check had ended by then.

| Change | Failing seeds: 4 nodes, 13 nodes |
|---|---|
| A report counts whenever it arrives; earlier, only a pending query's did. Replies to members that are behind leave first | 0 of 20, 3 of 10: the member's uplink was still full |
| Also, every wait of the check lasts three times as long after a jump of the clock | 0 of 20, 0 of 14, and 0 of 6 with 22 nodes |

The waits are still bounded, so one running member cannot warn an arbitrary number of restored ones.

## The test restarted the original

A snapshot's original keeps running with the same session keys, but the test let a new process continue, which peers then told from the
restored one. With copied sessions, all 6 runs of a restored quorum forked or voted twice, and 2 of 3 single nodes signed (simulated).
The restored process repeated sequence numbers, and so nonces, and peers dropped its queries as replays without a reply. Before the
handshake, the numbers had followed the clock.

A jump of the clock now skips 1,024 numbers per second. Where that would expire the keys, the session starts anew instead. Dropping the keys
after every jump was rejected: each short suspension would cost a handshake per peer, and look like a second process with the same key.
A datagram that leaves before the node's first event still repeats a nonce, which reveals the XOR of two plaintexts.
