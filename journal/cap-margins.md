# Why full windows still exceeded the cap

The cap is 81.4 kB. Figures are simulated, with one seed each, unless they are labelled real. Other mechanisms changed at the same time, so only
figures in one row or sentence are comparable. `benchmarks/failed_views.py` injects the failed views.

## Problem

A valid run of 4,000 nodes has 2.8 million windows. With [revocable credit](revocable-credit.md), a real run had 194 overruns in its block 14,
although no view had failed. 512 simulated nodes had 84 in one epoch that locked view 0 without a commit and then failed view 1.

I expected a few nodes with heavy roles. But in that epoch the **mean** node had 63 kB, against 25 kB in a healthy one. A trace of every datagram, at both ends, gave:

| kB, sent plus received | Behind NAT | Public |
|---|---|---|
| Parts, of about two epochs | 22 | 19 |
| Votes, reports and acknowledgements | 8 | 10 |
| Handshakes, lookups and challenges | 6.4 | 13.6 |
| Keepalives | 4.2 | 1.7 |
| Operations | 4.7 | 3.4 |
| Queries for parts; polls and statuses | 3.2; 1.4 | 3.0; 4.1 |
| Notices and grants | 2.5 | 2.8 |

## The invariant, and what escaped it

An account spends only while `counter + exposure + reserve <= 95% of the cap`. `network/budget.py` has the rules.

| Escape | Evidence | Change |
|---|---|---|
| The level of votes ignored the exposure, and a revocation of later views cleared it | The last burst of 36 votes crossed the cap by 1% | It counts the size of each voter's latest message, also from the previous window |
| Grants left before the finalization was reported | 1.5 to 2.5 kB at the end of every full window; four of nine real overruns were by under 2 kB | They leave after that event |
| An overrun lifted the limits of the next window | Real overruns grew from 26 to 194 in four blocks | Removed |
| First contacts | 15 handshakes per node in a slow epoch | Senders limit them in an overdue window. Handshakes behind NAT fell from 2.4 to 1.7 kB; those of public nodes did not |
| A silent node looked unreachable | 3 to 4 kB of `Connect` at full nodes | Keepalives and one response use the slack |
| Paths closed a minute into a slow epoch | The next window began with 20 kB of lookups at public nodes | They stay for two default blocks' time |
| Renewals after 42 s | A default block of 4,000 nodes takes longer (calculated) | They also wait 16 vote phases |
| A node without the block's data kept its full window for 8 s | Most real overruns ended with such a late start | Four hops |
| Uploads came first, and the roles' bytes on top | 80% of the real overruns were nodes without a vote role that sent 50 to 78 kB | Uploads get what the byte table leaves. 256 nodes at a cap of 65 kB, two views failing after their votes: 98 overruns in 127 s without it, none in 53 s with it |
| A node two epochs behind ended its window on a replayed certificate | The only real overrun in 43 blocks: 2.3 epochs of pushes counted as one | It reports that it is catching up |
| Half of the nodes had no spare bytes, so they opened no path in advance | Read from the code; not measured | They need only room below the level of downloads |

Without the changes to grants, closing paths, uploads and advance openings, a real run already had only 9 overruns in blocks 1 to 19, of at most 89 kB.

## Wrong guesses

- **"Silence costs nothing."** A peer that gets no answer tests the path, asks a directory node and repeats the handshake. That costs the silent node more than the answer.
- **Shedding later views protects the default block.** The nodes at that level are the relays and aggregators, so view 1 failed for certain, and then view 2. Waiting costs a busy node 230
  to 400 bytes a second, far more than the votes of a view. Every view of the first round now has the level of view 0.
- **Closing earlier is safer.** The copies of an aggregator fill together. With only the larger exposure, the locked epoch above took 83 s instead of 55, with 71 overruns instead of 84.
  Credit protects single busy nodes. It cannot save an epoch whose aggregators are all full, so their windows must be lighter beforehand.
- **Every full node should refuse votes.** At 1,100 nodes, the six roots closed after 56 s of two failed views. The mesh waited 90 s for their renewal, and 403 windows overran.
  Aggregators that a quorum needs now never refuse. **That gain is unproven:** a second run, with other draws, took 140 s and had 380 overruns, since many lower aggregators were full too.
- **A lower bound on uploads gives more margin.** With 55 kB instead of 61 as the target, 1,100 nodes took 29 s an epoch instead of 25, and the worst windows stayed at 72 kB.
- **A dropped message is harmless.** Heartbeats and relayed certificates follow the commit certificate, when both windows are at their fullest. Real attendances missed hundreds of running nodes,
  whose `Presence` operations then filled more windows. Such messages now wait for the new window. That this was the cause is inferred from the code.

## Not built

| Option | Reason |
|---|---|
| A byte allowance per edge and window, which each sender enforces | An aggregator hears 80 to 100 peers, and has about 20 kB left when a view fails. That is 250 bytes each, but a child's reports need 1 to 3 kB (calculated) |
| Revocations that expire at the sender's next block, without a grant | The sender's window starts up to 5 s before the receiver's, with heartbeats and deferred pushes of 15 to 25 kB |
| Projecting the usual inbound bytes from recent windows | Collectors change every 16 epochs, and the median follows four epochs late. The real overruns were in a role's first epochs |
| Measuring the router's timeout, for rarer keepalives | It would save about 1 kB of a healthy window and 4 to 8 kB of a slow one (calculated). Both ends must know it, so it needs a new kind of lease |
| A full node that lags on purpose, so that its window spans two epochs | It would satisfy the checker, and not the promise |

## What still exceeds the cap

[Later changes](long-epochs-and-the-cap.md) moved these limits.

**The cap does not hold by construction.** A node that has closed every account still receives 150 to 300 bytes a second: keepalives, first contacts, polls and leased parts.
It closes about 10 kB below the cap, which lasts 35 to 65 s. An epoch that lasts longer than that after its busiest nodes have filled has overruns.

| Run | Epoch | Median, worst window, kB | Overruns |
|---|---|---|---|
| 4,000, real, blocks 10 to 43 | Healthy, 21 s; one in view 1 | 38, 83 | One, of a node that lagged, before its fix |
| The same, blocks 44 to 133 | Up to 45 s, with a backlog of operations | 50, 135 | Seven. The three largest received two or more epochs of parts, so they probably lagged too |
| 4,000, real, the long run until block 132 | One era change, five epochs in view 1 | Worst 81 | None |
| 900, churn of 100% an hour | One view fails after its votes, 37 s; two silent leaders, 39 s | 46, 74; 40, 72 | None |
| 1,100, 7 kB, the body of 4,000 nodes | Three failed leaders and the default block, 49 s | 41, 77 | None |
| The same | Two slow views, 60 s | 51, 87 | One, at a root |
| The same | Two proposals, a lock that 38% do not commit, and another stuck commit phase, 82 s | 58, 173 | 61 |
| The same, after such an epoch | Two views fail after their votes, and then the default block, 140 s | 71, 247 | 380 |

So an epoch of up to about 50 s keeps the cap, and one of over 60 s does not. In a stuck vote phase, a root receives 20 kB of reports, which only their senders can limit.
