# Recovery after outages, and traffic during them

All figures are simulated, with 31 nodes and a usual epoch of 15 s unless stated. "Before" is `13404ac` and "after" is
`1cfbef9`, both with direct exchange.

| Fault | Before | After |
|---|---|---|
| One-way partition: slowest of the first two epochs after healing (10 / 20 seeds) | 66 s | 28 s; the first takes at most 18 s |
| Restart of all nodes: first epoch (10 seeds) | 39 s | 15 s |
| Exactly a quorum: mean and slowest of 11 epochs (6 / 10 seeds) | 78 s, 805 s | 31 s, 103 s |
| The same with 100 nodes (5 seeds) | 110 s, 338 s | 46 s, 160 s |

## Resuming within three epochs

Real machines had needed 3.2 epoch durations after a power loss on all. I did not reproduce that with several groups, but
one group, whose epochs take 3.7 s, showed three causes. Its waits followed the latency floor for transfers although
nothing was transferred. A node that was not yet confirmed waited a whole further latency. And the epoch that spanned the
restart became a latency sample.

Cells give the median and the worst time from a reachable quorum to the first block, in epoch durations, on ten seeds (14
in the first cell). Restarts are spread over 6 to 100 s.

| Fault | Before | Waits follow the expected epoch | Also half the wait, and no sample |
|---|---|---|---|
| Restart, three groups | 1.45, 2.00 | | 1.06, 1.63 |
| Restart, one group | 3.10, 4.32 | 2.47, 3.29 | 2.29, 3.03 |
| One-way partition, one group | 1.29, 3.75 | 1.27, 2.78 | |

Two of ten further one-group restarts took 4.2 and 4.4, each with two failed views while many nodes were still down.
One-way partitions with three groups took at most 1.4 on 24 seeds. With 16 real processes on one machine, three kills of
all nodes took 1.4 to 1.7 before and 1.0 to 1.2 after, and two one-way partitions 0.7 to 0.9 and 0.3. Other changes lie
between those two runs. The first block after a restart is usually empty.

### One group again

`benchmarks/simulated_restart.py` later showed that a quarter of one-group restarts took more than three epochs. View 0
often fails even with its leader running, because that leader had proposed before the crash. Each failed view then waited
4.1 s for a proposal, to allow for a slice that no restart preserves. And with a third of the peers down, four polls give
three replies in only 59% of the rounds. Seeds 1000 to 1099, in epoch durations:

| Version | Median | Worst | Above three |
|---|---|---|---|
| `b4a13a3` | 2.47 | 4.15 | 24 |
| Eight polls until the node has caught up | 2.47 | 3.67 | 12 |
| After a start, the wait for a proposal follows the expected epoch | 1.77 | 3.61 | 8 |
| Both (chosen) | 1.75 | 2.94 | 0 |

That sample was favourable: seeds 0 to 119 have five above three (worst 4.96), and seeds 2000 to 2099 have four at `bf239f6`.
Of those five, three had absent leaders or aggregators at a bare quorum. In two, a lock spread while the next leader
proposed another block. Dropping only the part time from the wait gained 0.5 s, because the latency floor then set it.

## A bare quorum

I expected lost votes to be the cause. A record of each node's state at every view change showed that in most failed
views, one to four nodes lacked a slice. Changes are cumulative:

| Change | Mean | Slowest |
|---|---|---|
| [Flat vote tree and push tree](push-tree-and-dense-ranges.md) (6 seeds) | 48 s | 155 s |
| Three more announcers after a failed view | 45 s | 242 s |
| A silent holder is replaced after 6 hops instead of 16; no wait for a group that cannot attest; view 1 accepts incomplete blocks | 41 s | 275 s |
| The limit of two unsolicited requests per part renews. A node could be refused a part for good. | 39 s | 118 s |
| Timeouts of later views grow more slowly; refusals of incomplete blocks expire | 37 s | 89 s |

Later changes moved these to 31 s and 103 s. What remains is structural. Every epoch waits for the
slowest node, a third of the leaders are dead until heartbeats reach the chain 6 to 12 epochs later, and the first
eviction takes 11 epochs or more.

## Campaign seeds above the traffic cap

Seeds 833, 1503 and later 2449 delay a node's datagrams by up to 10 s in a mesh whose epochs take 3 s. Every timeout was
a share of that epoch, so the node retried faster than its allowance renews. It requested each part several times within
one round trip, and the copies arrived after it had stopped sending. Its own NACKs caused 4 to 10 kB of duplicates, which
the meter ignored.

The table gives the worst window as a share of the cap, over 30 perturbations of each seed's jitter.

| Version | 833 | 1503 | 2449 |
|---|---|---|---|
| Duplicates are metered; vote retries and polls back off; fewer heartbeat retries | 1.03 | 1.19 | 1.04 |
| Also: an overdue window reserves its projected control bytes | 1.03 | 1.19 | 1.15 |
| Also: blob requests wait for room | 0.88 | 0.96 | 1.16 |
| Also: late duplicates reserve a quarter of the window | 0.86 | 0.96 | 1.16 |
| First row, and no transfer is repeated within two measured round trips (chosen) | 0.88 | 0.91 | 0.83 |

Metering and backoff fixed the two seeds on the commit where they had failed (0.78 and 0.83), and I took that for the cause
until the perturbations showed otherwise. Reservations also did harm: they delayed slow nodes, whose longer windows then
held more bytes.

## Heartbeat retries

Heartbeats were retried five times whenever a fifth of the registry was absent. In a mesh of four with one absent node,
that took 1.0 MB of uplink beside 1.3 MB of catch-up data, and two joiners never reached the tip (seed 208). Cutting the
retries to one was dropped, since joiners of an overloaded mesh stalled in 9 of 30 seeds instead of 3. They now run only
while the chain lacks a recent attendance. At `1cfbef9`, all 2,000 seeds of the consensus campaign pass.
