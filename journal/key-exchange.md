# A Noise handshake on the opening of a path

Figures are simulated at the stand-in's rate, in IP bytes, unless noted.

## Problem

Keys came from the static keys alone. A stolen secret decrypted recorded traffic and impersonated every peer to its owner, and a
restarted node [accepted replays](bugs/replays-after-restart.md). An earlier fix by challenges had cost a quarter of the votes.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Pattern | KK: both keys are on the chain. A newcomer sends its key in the clear, as before | IK hides that key for 40 more bytes |
| Library | 100 lines on `cryptography`, tested against a transcript of `noiseprotocol` | `noiseprotocol` itself: last released in 2020 |
| Tag | 8 bytes, as in all datagrams | The specification's 16: a tenth more per handshake |
| Messages in the initiation | None, except a ticket | They could be replayed, and forged with the receiver's key: the holes to be closed |
| Replayed initiations | Keys count only once a datagram arrives under them | A timestamp needs a stored or correct clock |
| A datagram that no key decrypts | A 4-byte reset; the sender initiates | The receiver initiates: a round trip less, but a larger reply, state and X25519 for unauthenticated input, and it needs the sender's whole key |
| Messages lost meanwhile | Retransmitted if they left after the peer's start, which its handshake reports | Retransmitting whatever a reset names would let a forged reset cause duplicates |
| Cost of forged initiations | A 2-byte checksum under the pair's static secret | A limit for all members together would let a flood block their handshakes |

The handshake proves both addresses, so it replaces up to four challenges and responses. Sequence numbers need no clock and no disk
any more, and shrank from 5 to 3 bytes. Newcomers no longer put 28 more bytes of key into every datagram. A handshake takes 0.8 ms of
CPU for both sides together, static secrets included (measured). The simulator runs the same code with modelled primitives.

## Restarts

Seven nodes, a random one restarted every 1.5 s for two minutes, 32 seeds; means with standard errors.

| Design | Votes signed | Epochs |
|---|---|---|
| Static keys and stored sequence numbers | 429 ± 11 | 8.9 ± 0.4 |
| Handshake, reset and retransmission (chosen) | 402 ± 13 | 8.2 ± 0.4 |
| The same, ignoring resets while the peer's own handshake is open | 403 ± 15 | 8.5 ± 0.4 |

`benchmark-64`, 30 epochs, three seeds: mean epochs of 15.0, 13.5 and 11.8 s before, and 15.1, 13.0 and 12.4 s after.

## What failed

**A handshake for every first contact broke the cap.** I had compared it with the challenges that it replaces. But a vote, a poll or a
lookup needed none, and a public node receives five nodes' worth. In epoch 1 of `benchmark-512`, seed 2, one public node sent 238 handshake datagrams.

| Revision | Epoch 1, s | Worst window, kB | Overruns |
|---|---|---|---|
| Before | 15.7 | 59 | 0 |
| Handshake | 29.5 | 95 | 11 |
| Lookups without a session; dial-backs relayed only on demand (also with credit) | 27.7 | 95 | 4 |
| Handshakes ahead of other control datagrams | 29.3 | | 2 |
| Founders repeat polls after 18 hops, not 6 (also with the long-lived vote tree) | 22.3 | 66 | 0 |

The last row's two changes were not measured apart. Late replies had made founders poll new peers, and voters use standbys, each with
another handshake. Polling the directory nodes first would save a third of the remaining ones, but attackers can grind keys to hold those.

**Founders that train in epoch 1 poll a third of the mesh,** and the replies expire within seconds. With 96 mostly public founders, the handshakes
delayed them so much that epoch 1 took over 60 s instead of 22 to 28 (four seeds). Later poll rounds did not help. Now only up to 48 founders train on
checkpoint 0, not 99: epoch 1 takes 14 to 16 s with 96, and 17 to 30 s with 48. The larger meshes start to train `pipeline_depth` epochs later.

A lookup inside the initiation would cost the directory node 266 bytes (calculated), against 384 after a handshake and 212 without one.
It has the same weakness as a lookup under static keys, so I took the cheaper one. [Path costs](path-costs.md) has the other figures.

## Lookups keep the static keys

A first datagram to a node that is known only by its static key can be decrypted with that key's secret, whatever the pattern. All bytes are calculated, for the directory node, which now pays 212.

| Option | Bytes | Protects against |
|---|---|---|
| A one-way Noise K message | 244 | The requester's stolen secret only |
| The lookup inside a KK initiation | 266 | The same, and the directory's for the reply |
| K with a prekey in the directory's signed record | 244, and 32 per record | Both. But founders are known from the genesis, without a record, and each restart outdates the prekey |
| Forwarding by the requester's own directory node, over sessions | About 350, on two nodes | Both, once 800 public nodes hold sessions with each other: 0.9 kB per epoch |
| A handshake first | 384 | Both. It broke the cap, as above |

In the first 12 epochs of 256 simulated nodes, each opened three paths per epoch. With a lookup for each, a public node would pay 0.5 kB per epoch for the first
option, and 2.6 kB for the last. Failed views open several times as many.

None is in use, since the tests in `tests/network/test_neighbors.py` show how little a thief gains:

- **Decryption** yields the target's key prefix and the addresses of both. The next datagrams show that prefix and the public addresses in the clear, and the stolen key may
  look up any address itself. Only the private addresses behind the routers were new, and those [now need a session](bugs/private-address-in-lookup.md).
- **A forged reply** misdirects no message. A public record needs its owner's signature, and any other causes an empty datagram with a short hop limit. The requester asks again.
- **A forged lookup** makes the directory send a `Connect`, which the holder of that directory's key can send anyway. A handshake then authenticates both sides.

### The last option, built again for release 0.5.0

Every lookup waited for a handshake: `Endpoint._is_sessionless` always false. That closes the hole, and the test that shows it passes. `benchmarks/epoch_time.py` simulated one seed of each, without and with the change:

| Scenario | Worst window, share of the cap | Epoch 1, s | Bytes sent per node and epoch |
|---|---|---|---|
| `benchmark-512` with 256 nodes, 5 epochs | 0.52, 0.56 | 16.3, 16.5 | 6,220, 6,966 |
| 512 nodes, 7 epochs | 0.53, 0.64 | 16.9, 17.8 | 5,097, 5,310 |
| 1,024 nodes, 5 epochs | 0.67, 0.86 | 19.2, 20.5 | |
| 2,048 nodes, 3 epochs, only with the change | 0.79 | 23.6 | |
| `faults-4000` with 256 nodes, 16 epochs, the kills at epoch 7 and the partition at 11 | 0.88, 0.87 | 16.7, 17.1 | 12,217, 13,047 |

Unlike the first attempt, it kept the cap in every run, at up to 0.19 of the cap more in the worst window. From the first three rows I expected a breach at 2,048 nodes, and was wrong. Only the last row includes training and faults.
So the cap is no proven obstacle any more. The change still fails two tests in `tests/network/`: a punched path opens too late for `test_punched_path_costs_few_bytes_and_no_handshake_with_the_directory_node`,
and `test_newcomer_with_one_contact_reaches_every_member` misses one member, which was not traced. It is not adopted: those 15 kB would hide nothing that is still secret.

## Remaining

- A stolen secret decrypts and forges the lookups that had no session, and a ticket in a repeated initiation. A restarted node accepts
  one replay of each. They contain addresses and signed records, and no message of the protocol.
- The sender retransmits from half a second before the reported start. A process that restarted faster could get a message of its predecessor again.
- Keys in the memory of a running process decrypt the traffic of their three latest handshakes with each peer.
