# Gossip rounds among many groups

## Problem

With offers for every part, a leader that waited for all groups and a plan fixed at the genesis, the 1M model afforded
four groups at any mesh size. One missing group failed the block, and meshes behind NAT exceeded the traffic cap.

All figures are simulated, with one seed unless stated, on the 1M model with home links: 80% behind NAT, log-normal uplinks and
1% loss. "Stub" marks runs in which a stub without path setup replaced the transport.

## Decisions

**Pushes along trees that last an era, with requests as repair.** An offer per part costs a round trip and a new path
through NAT. A lease costs neither after its first epoch. This replaces [offer-driven-transfers.md](offer-driven-transfers.md),
whose exchange of query, offer and request remains for overdue chunks.

**Mergers need no list from the leader.** A list would let a hostile leader delay or split every merge. An attested part
reaches all mergers, so they converge by signing again. Blocks name a version of each slice in two bytes.

**Commitments have 8 bytes.** Full ones cost 4 kB per epoch with 64 groups.

**An epoch's sketches wait for the block two epochs earlier.** Pushed bytes cannot be refused, so this rule is what
bounds a window's inbound traffic.

## What was tried

| Option | Result |
|---|---|
| No release rule, or a token allowance | Stalls of 110 to 200 s |
| Release when the delta two epochs earlier is complete | 15.5 s against 13.8 s (stub) |
| An inbound quota for two whole epochs | Public mergers could not send; a stall of 121 s at 512 nodes. The second epoch now only limits early pushes |
| Early pushes limited to 1.4 times the scheduled bytes | Repairs waited for the previous block: 15 s against 12 s at 512 nodes and 6 kB, together with an earlier repair timer |
| Merge inputs up to a fifth of the cap | Stalls under attack; now a seventh |
| No grace for a parent that has been delivering | 12.0 s against 9.4 s (stub) |
| A grace of 0.6, 1, 1.5 and 2.5 roofline times | 9.6, 8.9, 8.3 and 8.3 s at 40 public nodes; no difference under attack |
| Replacing parents that are often late | 10.1 s against 9.3 s (stub) |
| Leases up to one roofline time of a node's uplink | Endless repairs; now 1.5 |
| Any holder as a backup | Over 100 new paths per node in a stall; now four backups for all streams |
| Every node may query a tree's roots | The roots of a withheld body used 124 kB in a window |
| A deadline that can pass before the previous block is final | A late group split view 0 about once in 80 epochs at 160 nodes |
| Partial averages leave the same reserve as sketches | They waited for the next window: 27 s against 24 s at 4,000 nodes |
| Public nodes spend their headroom for failed views on symmetric NATs | Over nine seeds of 30 nodes, 13 nodes were evicted instead of 21, but two seeds exceeded the cap instead of none |
| No pacing with one group | The chain outran its joiners |

## What remains

A long epoch costs bytes even without failed views, since paths need upkeep and repairs repeat. A failed consensus round
adds proposals and votes at public nodes, and is the usual cause of the remaining windows above the cap.
