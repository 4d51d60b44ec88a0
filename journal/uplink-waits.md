# What a vote waits for on its uplink

**R**: 4,000 real processes. **S**: a simulated mesh of `benchmark-4000.toml`, by `benchmarks/datagram_table.py` or its prototype. **M**: `benchmarks/aggregation_latency.py`. **C**: calculated. All times are true seconds.

## Problem

A vote phase took 4.3 s among idle nodes, and 5.2 to 5.8 s once they exchanged parts and operations (R). A vote or a certificate passes about eight uplinks, and waited 0.2 to 0.4 s on each (S).

| A commit vote waited for (S, 512 nodes) | Seconds |
|---|---|
| Its own earlier copies | 0.13 |
| A part that had begun to leave | 0.07 |
| This node's copies of the prepare certificate | 0.06 |
| Announcements, requests, leases, challenges and the rest | 0.13 |

The first and third rows are the limit. The last was an inversion. Votes shared one priority with all other control messages, and the pacer let all of them leave up to 1.4 s ahead of the link. They then waited in the router, in order of arrival.

## Decision

Votes, result votes and attestations have the priority `VOTE`. Only they, the broadcast and `LIVENESS` keep that lead. Other control messages lead by 100 bytes, so that a late timer does not leave the link idle.

| Mean wait for the uplink (S): before, after | 260 nodes, two seeds | 512 nodes, one seed |
|---|---|---|
| Commit vote | 0.41, 0.33 | 0.39, 0.30 |
| Prepare vote | 0.33, 0.30 | 0.33, 0.30 |
| Result vote | 0.35, 0.28 | 0.37, 0.25 |
| Attestation | 0.23, 0.22 | 0.20, 0.17 |
| Certificate | 0.20, 0.18 | 0.24, 0.22 |
| Announcement | 0.38, 0.47 | |
| Request for a chunk | 0.33, 0.32 | 0.28, 0.34 |

That sums to about 0.4 s an epoch at 4,000 nodes (C). **No epoch time shows it:** the mean of those 512 nodes was 13.1 s before and 14.2 s after, with one and two failed views, and their median for consensus 5.0 s in both.
With the change, real votes waited 0.23 s, broadcasts 0.34 s and other control messages 0.45 s (R, blocks 17 to 32). Earlier runs did not record that.

| Fault, with this change and [the probes](transport-bytes.md) (S) | Before | After |
|---|---|---|
| Three failed rounds among 24 nodes behind NAT, 12 seeds: the worst window, mean and maximum | 87, 105 kB | 84, 100 kB |
| A restart of all 16 nodes, 46 seeds: first blocks that took over three epochs | 3 | 1 |

The tests of both faults pass or fail by the seed, on the earlier code too. This change alone altered the outcome of 8 of 142 sampled simulated tests.

## Rejected

**Shorter bulk datagrams.** Most parts fill one datagram of about 1,200 bytes, and each further fragment costs 46.

| Bulk datagrams (M, 4,000 nodes, eight seeds, lower uplinks 70% busy) | Way up, s | More bytes of parts (C) |
|---|---|---|
| 1,280 bytes | 1.86 | |
| 660 | 1.64 | 4% |
| 460 | 1.54 | 8% |
| 460, only at aggregators | 1.70 | 8% at the nodes with the fullest windows |

Real aggregators send bulk data for about a third of their time, so the gain would be about half of that. The exchange bounds the epoch too, and would lose as much. The cap would lose 1 to 3 kB (C).

**An earlier request for a lost last fragment.** Its repair takes about 3.5 s (S, eight cases). But a real node sends 0.03 NACKs an epoch, since a part that is lost is lost whole.

## Wrong guesses

- **That congestion control holds the uplink back.** It is off below 32 datagrams a second, and real nodes are told their rate. A part waited 1.5 to 1.7 s, of which 1.0 to 1.1 s for other parts, and the link was busy throughout (S).
- **That first messages wait for paths.** At the benchmark's churn, votes, certificates and parts waited at most 0.04 s on average, since their paths are declared ahead. A subscription to a new source waits 0.7 s, and a tenth of them over 2.2 s (S, 512 nodes).
- **That the test bed's token bucket lets a vote pass.** Its router serializes each packet regardless.

## What remains

- The pacer adds 14 bytes of Ethernet to each datagram, as real shapers and the simulator do. The router of real runs does not, so a backlogged uplink idles for about 4% there (C).
- We did not count how long refusals by the traffic budget hold parts back.
- 68% of the nodes hold a lock about 3 s after the first, but need up to 1.7 s longer to finalize (R). The first tenth shows no such difference, which suggests that the 80 nodes of a machine compete for its 8 cores. A replayed node of a mesh of
  1,000 used 17 ms around a finalization, and 181 ms an epoch. About a quarter of the former applies the pending operations again. Signature checks take 54 ms of the latter, and the transport's sending about 5%. No single step was worth a change.
