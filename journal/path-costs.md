# What a path costs to open and to keep

Figures are IP bytes, sent plus received, on the tests' in-memory network with 50 ms of delay, unless noted.

## Problem

Path setup was the largest cause of overruns at 4,000 nodes: without it, 46 of 250 remained. Each node opened all scheduled paths at once,
from both ends, and public nodes paid for five nodes' lookups and keepalives.

## Declared peers

Each mechanism emits `DeclarePeers`. The cheaper end opens a current path, four at once and then one per 3,000 bytes of uplink time, and
the other end waits one timeout. An upcoming path opens at a random time in the first three quarters of its lead time, and only from spare bytes.

## One opening

Opener / target / directory node, for peers that have never met, beyond the message itself. The delay is that added to the first message.

| Path | Static keys | Handshake | Now | Delay before and now, s |
|---|---|---|---|---|
| To a founder, one short message | 0 / 0 / 0 | 158 / 158 / 0 | 158 / 158 / 0 | 0; 0.1 |
| To a founder, bulk | 125 / 125 / 0 | 158 / 158 / 0 | 158 / 158 / 0 | 0.1; 0.1 |
| To another public node, bulk | 314 / 125 / 189 | 501 / 158 / 343 | 345 / 158 / 187 | 0.2; 0.2 |
| Punched | 437 / 448 / 357 | 545 / 275 / 384 | 379 / 269 / 212 | 0.55; 0.55 |
| From a public node to one behind NAT | 318 / 442 / 260 | 428 / 269 / 289 | 271 / 269 / 132 | 0.55; 0.55 |
| Relayed (the third is the relay) | 0 / 0 / 0 | 200 / 200 / 400 | 200 / 200 / 400 | 0; 0.2 |

Lookups without a session save 156 bytes, and omitting the private addresses of other routers 16. Directory nodes double as helpers of
the reachability test. A third node sends a dial-back only after one from the helper has arrived without proving anything: at 512 simulated nodes,
that removed 1,200 of the first epoch's handshakes among public nodes.

The timeout of a lookup no longer follows the measured round trips, which bypass the directory node's queue. In six epochs of 256 simulated
nodes, 4,750 openings then took 587 repeated lookups instead of 1,468, and their 95th percentile rose from 7.8 to 8.9 s.

## Keepalives, per minute

| Edge | Before | Now |
|---|---|---|
| Idle, at a public node | 151 | 15 |
| Idle, at its peer behind NAT | 151 | 76 |
| Idle, between two nodes behind NAT, at each | 151 | 151 |
| The same with one short message every 15 s in one direction, message included | 492 | 406 |
| One node's four directory nodes together, with epochs of 15 s | 448 | 164 |
| The same at that node | 448 | 341 |

## Rejected

- **A short hop limit between two nodes behind NAT.** It would halve their cost in the test bed. But a real router answers an expired datagram with
  an ICMP error of at least 56 bytes, which the test bed does not model: 84 bytes instead of 56 (calculated). Towards a public node the real sender pays
  that too, and the gain is that the scarce node pays nothing.
- **Intervals that grow while the mesh waits.** Beyond the router's timeout, a keepalive keeps nothing. So declared paths close once a node has timed out and
  the tip is a minute overdue, and only the directory's paths remain. Retries grow to 60 s for all peers together, and to 120 s for one.
- **Leases for the first directory node.** A provider's NAT may lie beyond the hop limit, and one directory node must still reach its customers.

## Spreading the load

A node's four directory nodes are drawn from its 32 successors by key, not 12. Among 4,000 random keys, the busiest one then has 40 clients instead of 48,
with a mean of 20 (ten draws; 64 successors give 39). Records are published again after 75 to 100% of their interval, so founders do not repeat their first burst.
Epoch 1 of `benchmark-4000` with 1,500 simulated nodes, seed 2, took 24 s, and its worst window had 57 kB.
