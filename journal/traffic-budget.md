# One traffic budget

[Revocable credit](revocable-credit.md) has since replaced the quotas and throttles of this design.
All figures are simulated, on the stand-in with its cap of 81 kB.

## Problem

Several modules compared their own counters with shares of the cap, and slow epochs renewed the allowance. No argument
showed that the sum stayed under the cap.

## Decision

One `TrafficBudget` sets aside the bytes that a node's roles make others send, and then serves accounts in order of
priority. Only a finalization or a pause of twelve usual epochs adds bytes.

| Option | Result |
|---|---|
| Transport never spends bytes that are set aside | The argument has no exception. At 64 nodes with withholders: 9 violations, mean epoch 30.2 s |
| Transport may spend up to the real limit | 3 violations, 24.7 s, on the same seed. Kept |
| Exchange also leaves half the headroom free, and pays for excess inbound bytes | 5 of 24 fault seeds exceeded the cap and one timed out, against 8. The worst window rose from 134 to 274 kB. Rejected |

## Failed views

Each row drops all prepare certificates of one epoch for that many rounds, at 64 nodes with one seed.

| Failed rounds | Worst window, public links | Home links |
|---|---|---|
| 1 | Not run | 78 kB |
| 2 | 53 kB | 113 kB |
| 3 | 67 kB | Not run |

## Closing accounts by the real total

The first budget honored a quota whatever had arrived, and guessed the inbound bytes from roles. In violating windows,
queries, lookups and polls exceeded that guess by 10 to 30 kB, while the node still sent 20 to 35 kB of parts. Now each
account closes at a level of the real total, and `Throttle` stops the requests for it.

Two errors in the window's bounds were fixed with it. A window started at the commit certificate, before any node had
finalized (93 kB after a restart of all nodes; 68 kB once the start waits for a vote phase). And a node that was one
epoch behind counted that epoch as missed, which gave it 1.5 allowances.

The table gives the worst window in kB, before the default block bounded the failed views. "Stall" means that
finalization never resumed.

| Seed | Quotas | All accounts close | Consensus stays open (kept) | Transport stays open longer too |
|---|---|---|---|---|
| `home` 5009 | 93 | 254, stall | 113 | 91 in 16 epochs |
| `home` 5016 | 90 | 82 | 90 | 94 |
| `home_long_tasks` 5015 | 94 | 222 | 91 | 94 |
| `home_long_tasks` 5016 | 275 | 451, stall | 181 | 172 |
| `long_tasks` 5013 | 98 | 78 | 78 | 79 |
| `outage` 5000 | 85 | 111 | 94 | 95 |
| `outage` 5007 | 90 | 82 | 81 | 84 |

The wrong guess was that a budget without any exception keeps the cap. Public nodes carry equal loads, so they fill
together. Once they refuse votes, no block can end the window, and the only way out is a renewal that P5 does not allow.
Stalls in `home_long_tasks` rose from 5 to 10 of 17 seeds. A budget can therefore only reserve room for the views. The
cap holds if consensus ends within that room.

| Other change | Result |
|---|---|
| Five closing levels, with a throttle at the first request | Throttles cost 3 to 8 kB in a full window. Three levels and the second request cost 1 to 5 kB |
| Half a cap for a node that has timed out with a full window | Serving spent it in slow epochs: 97 kB. It is now 3%, for polls and paths only |
| An empty keepalive and its echo, for a challenge and its response | 56 bytes per neighbor and interval, from 125 |
| Try a peer's previous address before a lookup | No gain in `home`. It would also make a Linux router map another port. Rejected |
| Keepalives to all four directory nodes every 110 s in a stall | A router with a 30 s timeout changed its port, and its node stayed unreachable. One path now keeps 22 s |
| No exception for polls | A node with a full window took 85 s to learn that it was behind. Rejected |

## Open

Of 42 seeds of the five hardest families, 17 exceeded the cap before these changes. Together with the default block and
the exchange's shared deadlines, 12 did, and 7 with `payload_share = 0.4`. Two with tasks of 180 s still stalled. A
partition of ten epochs on home links cost 88 to 123 kB, of which about 15 kB were prepare votes.

The planner lets the worst node use 66 kB, but the exchange stops at 56 kB. Stopping it at 49 kB gained nothing, because
missing parts then fail views. A smaller payload helps, at a cost in loss per epoch that was not measured:

| `payload_share` | Of the 17 hardest seeds, those over the cap |
|---|---|
| 0.75, the default | 12 |
| 0.52 | 9 |
| 0.36 | 5 |

Attackers that keep requesting (`drain_servers`, `drain_leases`) ignore throttles. They added up to 50 kB to a stalled
window, which the checker does not count as a flood.
