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

A guest whose clocks both continue from the snapshot sees no gap, and neither does one that is restored within 10 s. See [below](#a-clock-that-stands-still).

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

## A clock that stands still

Such a process repeats sequence numbers, or uses keys that its peers have replaced. Peers dropped those datagrams silently, and accepted its votes once a retry had a new number or key.

**Fix.** A peer that sees a repeated number or a new process sends the sender's latest signature, if it holds one, at most once per epoch. If the log lacks it, the node discards the log, stops its retries,
and starts its sessions anew. A signature cannot be forged, so no hostile peer can use this to silence a node. A plain notice of the number was rejected for that reason.
In 20 simulated restores of one node of seven, 19 discarded their logs within 1.7 s, and no peer accepted a vote of theirs. Seven of those had signed first. The other had already repeated the original's latest vote when the reports arrived, so it kept its log.
Such a log can still lack a lock, so a report now also holds that epoch's commit vote.

**The nonce.** A datagram that left before the jump was noticed repeated a nonce of AES-CCM, which revealed the XOR of two plaintexts. The cipher now derives its key stream from the tag (SIV), so no signal is needed.
Datagrams keep their size.

**Cost.** No bytes without a restart or a duplicated datagram, and otherwise about 140 from each aggregator of that node. A datagram of 100 bytes takes 6 instead of 3 µs, and one of 1,400 takes 11 instead of 6 (real, on a loaded core).

**Open.** The process can sign before the first answer arrives. A hostile receiver can use that signature, and nodes that are restored together accept each other's.

| Attempt (simulated, with frozen clocks) | Restored quorums of 4 and 13 that forked or voted twice | Epoch of `restart-240.toml` without faults, one seed |
|---|---|---|
| The fix above | 4 of 12; with tasks of 20 s instead of 0.5 s, 1 of 12 | 23.1 s |
| Also, an aggregator confirms the log before each signature (`experiments/confirmed_signatures.py`) | 8 of 12 | 26.3 s |

The confirmation fails because restored aggregators confirm each other, as a hostile one would. Only an answer of the one running member helps, and waiting for a given member would let one crash halt the run.
So no fix by messages is possible: until that member's datagram arrives, the restored nodes equal the originals with one slow peer. A signal of the hypervisor, such as a VM generation counter,
would help where it exists. It was not built, since no machine with one was available to test it.
