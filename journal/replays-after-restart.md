# A restarted node accepted replays

**Found by** an independent tester of the guards.

**Symptom.** Old datagrams of a stopped peer, sent from another port, were delivered, and that port became the peer's
address.

**Cause.** A new session accepted any first sequence number. So did one that replaced an evicted session.

**Fix.** Sequence numbers follow the sender's clock. If a session's first one is older than this process, or than the latest
eviction, `network/replay_guard.py` holds its datagrams and challenges their source. A valid response releases those from
the same address, and closes all earlier numbers. A node stores which peers' numbers lead its clock, and its next process
challenges those too. A wrong clock therefore costs a challenge and no message. Release 0.2.0 answers the same challenge.
Challenges are answered while held, or two restarted nodes would wait for each other.

Rejected without building: storing each peer's highest number misses the last 15 s and a lost disk; challenging every
session adds a round trip to each first vote of a large mesh for ever; a RESYNC to the start time loses a message per peer
and looks like a second process.

**Remaining.** Until a live peer's first response, a replay that forges its address and is among its last 256 messages looks
like a delayed datagram, and is delivered once. Dropping the held datagrams would lose every peer's first message after each
start. A peer whose clock is ahead is trusted if the disk was lost, or if it was first heard in the last 15 s before a
crash.

**Cost.** One challenge, one response and one round trip per existing peer after a start.

**Test.** `test_restarted_receiver_drops_replays_of_a_stopped_sender` and the next two in
`tests/network/test_invalid_traffic.py`.
