# One copy of each certificate, with half the bitmap

**Problem.** At 4,000 nodes an epoch took 27 s and a node sent 11.4 kB of control messages in it. I had blamed the
floods. A model of one flood gave only 5.6 s, so most of the rest was aggregation: each range waited for its slowest
child, and a range that had retried sent later votes only to the retry's aggregators.

All figures are simulated, under the attack mix of docs/simulator.md with 30% churn an hour. "Consensus" is the time
from the moment a quorum holds the delta until 70% of the nodes have finalized.

| Mesh, direct exchange | Median epoch, before / after | Consensus | Control bytes sent |
|---|---|---|---|
| 32 nodes, 5 seeds of 20 epochs | 17.9 / 16.4 s | 5.0 / 3.1 s | 7.6 / 6.4 kB |
| 64 nodes, the same | 17.4 / 16.0 s | 5.7 / 3.6 s | 7.5 / 6.6 kB |
| 1,000 nodes, 7 epochs; first version | 16.1 / 16.1 s | 9.3 / 9.1 s | 6.9 / 5.7 kB |
| 4,000 nodes, 5 / 10 epochs | 27.4 / 19.8 s | about 22 / 13.4 s | 11.4 / 7.1 kB |

The last row also contains the change from a merge round to direct exchange, with a quarter more payload, and tasks of
7 s instead of 2 s. About half of the remaining control bytes are offers, requests, bodies and catch-up.

## Each change alone

At 32 nodes with tasks of 12 s, 10 seeds of 20 epochs. Each row changes one thing in the final design.

| Variant | Mean epoch | Consensus | Control bytes |
|---|---|---|---|
| Final | 16.4 s | 3.0 s | 5.8 kB |
| Copies instead of announcements | 17.0 s | 2.8 s | 6.7 kB |
| Two levels instead of a flat tree | 17.0 s | 4.1 s | 6.4 kB |
| The third copy of a vote leaves at once | 16.6 s | 3.0 s | 6.0 kB |
| One backup source instead of two | 16.1 s | 3.0 s | 5.5 kB |
| Datagrams of 1,280 B, with 1% more payload | 17.0 s | 3.3 s | 6.0 kB |
| Datagrams of 600 B, with 4% less payload | 16.2 s | 2.4 s | 5.8 kB |

I kept two backups. With 12% silent nodes, one would leave 1.4% of the nodes without each message instead of 0.2%.

At 4,000 nodes, one phase in `benchmarks/consensus_phase.py`, 6 seeds, 6% silent. Each row changes one thing in the
first version. The time runs from the quorum's last vote until 80% of the nodes hold the certificate.

| Variant | Prepare: time, bitmap | Commit: time, bitmap | Busiest node in prepare |
|---|---|---|---|
| First version | 7.9 s, 398 B | 6.6 s, 251 B | 20 kB |
| Plain bitmaps | 8.6 s, 500 B | 8.3 s, 500 B | 23 kB |
| Lowest ranges report at 72% of their members instead of 87% | 8.1 s, 434 B | 7.6 s, 436 B | 21 kB |
| At 90% (chosen) | 8.0 s, 404 B | 6.3 s, 221 B | 20 kB |
| Three flood roots instead of two (chosen) | 7.5 s | 6.4 s | 17 kB |
| Upper aggregators come first in the flood (chosen; 4 seeds) | 8.1 s | 6.9 s | 16 kB |
| Three levels of fan-in 12 instead of four of 5 | 7.4 s | 6.0 s | 29 kB |
| Up to 10 children in the flood instead of 6 | 7.7 s | 6.5 s | 21 kB |
| No wait behind bulk datagrams (a bound, not built) | 6.1 s | 4.6 s | 19 kB |

With the three chosen changes and fewer surplus reports, the busiest node exchanges 12 kB.

Compression alone gains little: the first two-thirds of the votes are a random set with 0.92 bits of entropy per
member. It pays once ranges are either almost full or absent. Prepare votes wait for the delta, whose arrival has a long
tail, so their ranges are less full.

## Not built

- Votes without their digest would save about 170 B per node and epoch, under 1%. Aggregators would have to buffer votes
  until the proposal arrives.
- An 8-byte authentication tag would save 2% of the link time, but AES-SIV defines none. It was
  [built later](short-datagram-tags.md).
- Prepare votes on a parent that is only locked would take one phase out of the cycle. Transfers now set the pace.

## Wrong guesses

- The view timer started with the proposal. In a direct exchange the proposal precedes the slices by 13 s, so healthy
  views timed out. The timer now starts when the delta is complete or overdue.
- Accepting incomplete blocks from view 1 on shortened outages, but lost 1.3% of the updates under attack, because the
  new leader often lacks a slice. A node now refuses such a block, and accepts it if the view has not ended soon.
