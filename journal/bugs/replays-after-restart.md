# A restarted node accepted replays

**Found by** an independent tester of the guards.

**Symptom.** Old datagrams of a stopped peer, sent from another port, were delivered, and that port became the peer's
address.

**Cause.** A new session accepted any first sequence number. So did one that replaced an evicted session.

**Fix.** A node stores each peer's highest number and address every 15 s. Its next process accepts a higher number from
that address, or from the peer's public one. Without a stored number, the datagram's number must be later than the start
of the process, since numbers follow the sender's clock; with an intact disk, a member's public address suffices too.
Otherwise `network/replay_guard.py` holds the datagrams and challenges their source. A valid response releases those from
the same address, and closes all earlier numbers. A wrong clock therefore costs a challenge and no message. Challenges are
answered while held, or two restarted nodes would wait for each other.

**What failed.** Simulated, seven nodes with one restart per 1.5 s, eight seeds:

| Design | Votes signed, mean (range) |
|---|---|
| No guard | 174 (109 to 218) |
| Challenge every peer whose number predates the process | 133 (66 to 187) |
| The same, with a challenge ahead of the first message | 127 (37 to 218) |
| Stored numbers, and challenges only for the rest (chosen) | 163 (98 to 220) |

Challenging unregistered keys too let a flood of new keys block a newcomer, so they get challenges only while their shared
quota lasts. Beyond it, such a datagram was at first accepted, so a replay during a flood still set that key's address. It is now
refused, and only read for a ticket, whose holder then gets its challenge. A key that the node has addressed itself always gets one.

**Superseded.** That guard still delivered one replay of a recent message. [A handshake](../key-exchange.md) has replaced it, and closes those cases.

**Cost.** About 60 stored bytes per peer. A round trip per peer after a lost disk or a changed address.

**Test.** `test_restarted_receiver_delivers_no_replay_of_a_recent_message` and the other tests of a restarted receiver in
`tests/network/test_invalid_traffic.py`.
