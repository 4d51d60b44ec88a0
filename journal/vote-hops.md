# What each hop of a vote waits for

**M**: `benchmarks/aggregation_latency.py`, 4,000 nodes of which 4% have stopped, mean of eight seeds, which is good to about 0.07 s. **S**: a simulated mesh of `benchmark-4000.toml` with 800 nodes.
**R**: 4,000 real processes, before these changes. **C**: calculated. This continues [the milestones](vote-latency.md).

## Problem

From the quorum's vote to the first certificate, a phase took 1.7 to 2.2 s under load, and 1.5 s in blocks without tasks (R). Four hops on idle uplinks need 0.5 s (C).

| Hop (S) | First copy; last copy, s | It waits for |
|---|---|---|
| Voter to cell | 0.44; 0.61 | A datagram of a part, which has already left for the router |
| Cell to level 2 | 0.37; 0.58 | The same, and 0.1 s for each earlier copy |
| Level 2 upwards | 0.18; 0.44 | Only its own copies, since these aggregators upload no parts |

So four hops take about 1.5 s. The other 0.6 to 0.8 s are votes that an aggregator holds between two milestones, most of them in the cells. The model now has these loads.

Two suspects were innocent (R). The commit vote follows the lock by 0.02 s. With an early delta, the prepare vote follows the parent's block by 0.3 s, because the template left at the parent's lock.
In 3 of 34 epochs, the template or its body was 1 to 3 s late. The pace delayed only blocks 3 to 6, by 5 s each, before the first measurements. It allows 0.91 of two measured phases, so it follows faster epochs (C).

## Options

| M | Commit phase; votes that follow a delta; 20% stopped, s | Mean; busiest node, bytes | Verdict |
|---|---|---|---|
| Before | 2.14; 2.34; 5.3 | 754; 7,050 | |
| Later reports omit the digest | 2.05; 2.37; 5.5 | 724; 6,590 | Taken for its bytes |
| Ten milestones for a cell instead of six | 2.00; 2.07; 4.4 | 870; 9,010 | Taken, from four levels on and in view 0 |
| **Both** | **1.93; 2.16; 4.5** | 816; 7,570 | |
| Also: cells' aggregators pause their parts while votes arrive | 1.67; 1.91; 4.2 | 806; 7,460 | Not built: 16% of the nodes would delay their parts by up to 3 s in every epoch |
| Also: two of three upper aggregators are 1.8 times as fast | 1.74; 1.85; 4.3 | 807; 7,580 | Rejected: they upload no parts, so the exchange would lose 3% of all uplinks (C) |
| Also: milestones closer to the share | 1.91; 2.02; 4.5 | 827; 7,660 | Within the noise |
| Three levels, cells of up to 64 | 1.77; 1.92; 4.3 | 607; 10,700 | Rejected: heartbeats and failed views double at 300 nodes that also carry parts |
| Three levels, 16 children at the root | 1.86; 2.14; 5.2 | 669; 8,570 | Rejected: no faster, and the root outgrows the byte table |

More milestones above the cells gained nothing, and neither did skipping a report while the previous one was still in the uplink. Each row above changes one constant of the model or of `chain/vote_tree.py`.

The first root of each set now declares 2.5 times the planned rate, which saves 0.25 s of the way down (C, the broadcast's model). The three roots of a set come from three classes of rates.
Attackers that divide themselves best among those hold a whole set with a probability of 1.4%, against 1.3% before (C).

A parent takes an omitted digest to be the one with the most signers from that range. That guess can be wrong after an equivocation, so a failed verification then neither silences the sender nor acknowledges it. Retries keep the digest.

**Real runs do not isolate this gain.** With it, the way up took 1.2 to 1.4 s at 1.25 times the true speed, but still about 2.2 s at three times on machines that were short of cores.
The earlier figures are from three times the true speed, and the transport changed too.

## Bytes: not built

Votes, reports and heartbeats are 1.2 kB of the 18 to 19 kB that a node sends in an epoch, and acknowledgements under 0.05 kB (R). All savings are calculated.

| Idea | Saves, bytes an epoch | Why not |
|---|---|---|
| Late commit votes as heartbeats, with real ones only from the nodes that did not vote | 225 | An attendance then needs two signatures and two bitmaps, which every node relays: about 200 more |
| The heartbeat shares the datagram of the next vote | 115 | It lengthens that vote, and waits for the delta |
| Heartbeats in every second epoch | 150, and attendances | The first three misses of a stopped node take six blocks |
| Votes without the digest | 100 | The rollback check and the proof of a double vote need it |
| One copy of a vote | 290 | Stopped aggregators would lose 4% of the votes, which costs 0.3 s a phase or more |

## What remains

In the model, 1.9 s against the limit of 1.05 s: 0.5 s of propagation and first copies, 0.4 s of further copies, 0.6 s behind parts at the two lowest hops, and 0.4 s between milestones, roughly.
Each remedy above moves the delay to the exchange or the bytes to the fullest windows.
