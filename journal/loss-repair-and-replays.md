# Loss repair and replay protection without a handshake

[Datagrams](datagrams-instead-of-connections.md) leave no acknowledgements to measure a path with and no handshake to
make keys fresh. The transport still has to repair fragments and reject replays.

## Replays

| Option | Cost or problem | Outcome |
|---|---|---|
| Timestamp with a tolerance | Needs synchronized clocks | Not built |
| Random session ID per start | A recorded old session looks like a restart, so it needs a challenge per peer | Not built |
| Counter stored on disk | Nodes return with old and empty disks | Not built |
| Counter seeded from the sender's own wall clock, with `RESYNC` | 4 bytes; one lost message per peer after the clock is set back | Chosen |

The counter also identifies a message's fragments, and AES-SIV needs no nonce, so the overhead is 25 bytes.

## Repair timers

The first version timed a repair from the oldest unanswered NACK to the next repaired fragment. It passed the
virtual-time test, whose 40 ms of jitter hid the defect. On real sockets at 20 Mbit/s, NACKs overlap: the answer to one
arrives just after the next is sent, so the estimate fell below the round trip and fragments were requested twice. Timing
one specific fragment index fixed it. Real processes, `benchmarks/transport.py`, three seeds each, old version first:

| Loss | Extra bytes before | After | Lower bound |
|---|---|---|---|
| 1% | 1.4%, 1.5%, 1.1% | 1.2%, 1.2%, 1.0% | 1.0% |
| 5% | 12.1%, 11.4%, 12.1% | 5.7%, 5.4%, 5.5% | 5.3% |

At 15.4 kbit/s the change made no difference.

## Quotas

A per-peer quota alone does not protect the window: 400 hostile nodes with a twelfth of the cap each can fill it 33
times. So unrequested bytes are counted only up to half of the window. A message is admitted whole at its first fragment,
because a fragment that is dropped for quota would be requested again by a NACK.

## Bundling messages was not worth building

Small messages cost 53 bytes of headers each, so we expected a gain from putting those for one peer in one datagram. In
a simulated run of 64 nodes and 12 epochs, 205 of 51,242 messages went to a peer that had another one queued or sent in
the same instant. Bundling them would save 0.05% of the bytes.
