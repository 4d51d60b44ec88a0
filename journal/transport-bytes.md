# The transport's own bytes

**R**: 4,000 real processes at three times the true speed, which makes keepalives three times cheaper. **S**: `benchmarks/datagram_table.py` at that speed. **C**: calculated.

## Problem

In crowded windows, the largest item had been "headers, transport and duplicates", so we expected much to remove. The `traffic_window` event shows the transport only as a remainder. The `transport` event now counts its datagrams by kind.

| Sent per node and epoch, of 18.7 kB (R, blocks 17 to 32, after the change below) | Bytes |
|---|---|
| IP and UDP headers of 90 datagrams | 2,520 |
| Their tags | 700 |
| Their types, key prefixes and sequence numbers | 700 |
| *With their headers:* tests of paths and of their MTU | 280 |
| Handshakes and sessionless lookups, for 2.5 new peers, with confirmations | 240 |
| Other lookups, and introductions for hole punching | 70 |
| Keepalives and openers | 70 |
| Grants and revocations of credit | 60 |
| Publications, NACKs, repairs and duplicates | Under 20 |
| Congestion reports | 0 |

**The transport's own datagrams are 4% of the bytes.** Headers are 21%, but two thirds of them are IP's, so only fewer messages remove them.

## Decision

The largest item was the test of one-way paths. Votes, announcements and parts get no reply, so their sender sent a `Challenge` every two or three epochs, and got a `Response`: 122 bytes.
Now the message that makes the test due sets the report flag, and its receiver sends a `ProbeReply` of 46 bytes. That message counts as the first attempt, so the later attempts keep their times. The reply is
authenticated, has the limits of a `Response`, and carries a revocation like one. A fragmented message still takes a `Challenge`.

| Bytes per node and epoch (S): before, after | Tests of paths | All of the transport's own |
|---|---|---|
| 200 nodes, seed 1 | 393, 183 | 704, 479 |
| 200 nodes, seed 2 | 381, 161 | 526, 304 |
| 260 nodes, seed 3 | 434, 193 | 666, 416 |
| 260 nodes, seed 4 | 426, 182 | 617, 368 |

That is 2% of those meshes' bytes. Among 4,000 nodes it replaces two tests an epoch, or 155 bytes (R). At the true speed there are about half as many tests, since keepalives come first.

After one end of a path had moved, the same number of messages was lost as before, in each of 24 cases on the tests' network. A `ProbeReply` does not tell the sender its address. A public peer still challenges a new one.

## Rejected

| Option | Gain per node and epoch | Why not |
|---|---|---|
| Control messages for one peer share a datagram while they wait (`experiments/control_bundles.patch`) | 0.46 datagrams, or 20 bytes (S, 200 nodes, true speed) | Messages that wait together rarely have the same receiver |
| Also across priorities, and holding each for 0.3 s, or for 1 s | At most 230, or 590 bytes (C, from a trace of 512 nodes) | The delay costs more than the bytes |
| A session index of 2 bytes instead of the key prefix | 180 bytes (C) | A new header, handshake and relay format for 1% |
| No prefix, or a shorter one, and trial decryption | Up to 350 bytes (C) | A forged datagram would cost many decryptions, and pass more often |
| Sequence numbers of 2 bytes | 90 bytes (C) | A restored snapshot skips 1,024 numbers a second, so its peers would lose track after 32 s |
| Fewer tests of paths | Up to 280 bytes | A path to a node that has moved would recover later |
| An empty datagram as the reply | 37 bytes (C) | A forged one would hide a dead path for good |

## What remains

Before this change, one real window in a hundred received over 6 to 11 kB beyond its messages, against a mean of 0.6 kB. We did not itemize those windows.
