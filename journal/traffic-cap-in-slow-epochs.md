# The traffic cap in slow epochs

## Problem

The meter renewed its allowance after 42 s in any epoch, and the checker did the same. P5 grants that only during a pause.
Real runs reached 2.4 to 3.2% in epochs without one, while the checker reported P5 as kept.

My first explanation was that slow epochs accumulate retries. It was backwards: **epochs were slow because nodes had used
up their allowance and waited for the renewal.** Dumping every node's meter in a simulated slow epoch showed three causes.

1. Only a group's members served its parts. They stood at the limit while other holders had 20 to 40 kB left.
2. Prefetching stopped at 57 kB, and an upload could not start above 58 kB. Nothing was left to replace a silent source.
3. While an epoch was overdue, links were idle, so batches for joiners filled every window, with 10 to 26 kB.

Nodes that missed a part then needed two deltas in the next window, and the debt grew from epoch to epoch.

## Changes

Simulated; each cell is the longest epoch and the worst node's literal bytes. Rows are cumulative. The first two rows have
two seeds, and the last has three. Churn is 60% an hour at 16 nodes. The 32 nodes are under attack, at `payload_share = 1`.

| Change | 16 nodes, 150 epochs | 32 nodes, 60 epochs |
|---|---|---|
| Renew only while a timeout vote is unanswered | 140 s, 110 kB | 29 s, 71 kB |
| Ask any node for an overdue part; empty block from view 2 | 68 s, 70 kB | 383 s, 230 kB |
| Higher limits for overdue uploads, downloads and votes | 29 s, 67 kB | 27 s, 70 kB |

The second row shows that spreading the load is not enough: all nodes then reach the limit together. Its collapse may be
chance, since a change of the code redraws the whole run. [catch-up.md](catch-up.md) has the remedy for the third cause, and
[consensus-at-scale.md](consensus-at-scale.md) the cost of failed views.

## Further causes

The strict check then exposed these, all simulated.

| Setting | Cause | Remedy |
|---|---|---|
| One group, uneven links; up to 94 kB | Requests timed out in the node's own queue, and cancelled parts still arrived | Timeouts start when the request leaves. Cancelled bytes stay in the budget |
| Tasks of 180 s; 25 violations in three seeds | Retries and the renewal followed the links' time scale, not the epoch's | Both follow the latency: 7 violations |
| The same | A restarted node assumed 24 s of latency where it was 450 s | It adopts the lowest estimate of three peers: none |

The hardest setting has 16 nodes, attack, churn, log-normal links and processors, and a quarter outbound-only. It often runs
near a bare quorum. Of 48 seeds with 80 epochs, three broke P5 before the last two remedies and several in catch-up, and none after, but one lost its
quorum to churn. With heartbeats in every epoch while nodes are absent, none did either. One seed is weak evidence.

## Rejected

- **An empty block in view 1 if its leader's window is full.** The same three of 48 seeds failed.
- **An empty block in view 2 after one failed block.** In a real run, a silent and then an equivocating leader thus cost an
  epoch's work. Two valid blocks must now fail.
- **Restarting the renewal timer at every certificate.** Nodes with a full window then stayed silent while views changed
  without them. Recovery seed 5007 resumed 228 s after its faults had ended, and 39 s once the silence was bounded.
- **No renewal at all.** Retries during a real pause would exhaust the allowance, and the mesh could not resume (P6).
- **A smaller payload alone.** That was the earlier remedy. It made violations rarer but left all three causes.

The renewal remains as the last resort for liveness. If a mesh ever needs it outside a pause, the checker now fails the run.

## Outages and staggered starts with a full-size payload

`scenarios/churn.toml` still exceeded the cap in epoch 1, with 2.13%. I blamed the renewal in a node's first epoch. That
defect was real, but not the cause: founders start at different times, repeated polls used up the reply quotas, view 0
failed, and aggregators received votes on full windows.

**The gap was far larger than we had reported.** The campaigns used 3 kB payloads, and printed a seed's first violation
instead of its worst: recovery seed 5007 reached 3.02%, not 2.55%. With the default payload on uneven hosts, commit
`87412a3` broke P5 in 6 of 36 staggered starts (up to 147 kB) and 8 of 36 single outages (up to 156 kB).

Simulated, on the seeds used for tuning. Rows are cumulative.

| Change | Staggered starts | Outages |
|---|---|---|
| Repeated poll rounds send two probes, and two more per useful reply | no gain | no gain |
| Late commit votes count; a lock drops earlier timeout votes | 5 of 36 | 9 of 36 |
| An empty block once the epoch is 2.5 usual epochs old | 3 of 36 | 4 of 36 |
| No higher limit for overdue uploads; optional control messages stop at 82% | 5 of 65 | 3 of 65 |
| The first renewal funds only control messages | 1 of 65 | 3 of 65 |
| Aggregators reserve the votes of this view and the next | 0 of 65 | 2 of 65 |

The price is more empty blocks. With 32 nodes under attack, 98.4% of the updates are merged instead of 99.8%. Epochs take
as long as before on even links, and 5% longer on uneven ones or with 5% loss (14 seeds of 20 epochs each, with the changes
below and those of [delayed-fragments.md](delayed-fragments.md)).

Real processes, 32 nodes under attack, seconds to the synthetic 1M target for seeds 11 to 13, with the commits alternating
on slow, unsteady cores (7,300 to 11,100 tokens/s). The 221 s run needed a fifth epoch, and had cores a quarter slower than its pair.

| | `87412a3` | `99a5e6a` |
|---|---|---|
| One group | 145, 137, 99 | 126, 116, 108 |
| Two groups | 158, 152, 157 | 150, 160, 221 |

Three later fixes, each found in a single seed:

- A node with a full window had missed the commit certificate and could not request it. It received the next epochs'
  messages for 42 s, and reached 88 kB. Such requests now have their own allowance: 78 kB.
- At a bare quorum with three dead roots, each replacement root could afford only half of the requests, and then its turn
  ended. A root now continues while it gains votes, and commit and timeout retries ignore the inflated latency. The slowest
  resumption fell from 116 to 85 s with a bare quorum, and from 111 to 37 s after single outages (73 s with the retries alone).
- Busy sources declined the next epoch's leader, which then proposed too late. It is now served first. Failed views in a
  healthy mesh of 10 nodes with small payloads fell from 1.05 to 0.62 per 20 epochs.

No gain: stopping relays at 90%, a transport limit of 98%, fewer announcements in degraded epochs, and timeouts that grow by
1.5 per view. An upload limit of 70 to 72% only caused more empty blocks.

## The root cause of the slow start

After all that, `scenarios/churn.toml` broke P5 again, now in epoch 2 and with 3.20%. Only 86 of 128 nodes had seen their
group's attestation: the others had started after its flood. They had computed the sketch, but could not serve it, and had
to download it instead. All earlier remedies had only limited the damage of that.

An aggregator now answers a late vote with the attestation. For 16 simulated starts of 96 uneven nodes, this change alone
cut the time from the last start to the next finalization from 25 to 12 s, and the omitted updates from 35 to 8. The mean of
the worst windows fell from 75.6 to 70.2 kB, and the one violation disappeared. The real scenario then kept every promise
for its 420 epochs, with at most 1.82% (one run).

## Open

A mesh at a bare quorum, with many nodes catching up, can take 100 s or more for an epoch. Its polls, votes and retries
alone then fill the rest of the cap, and nodes renew the allowance rather than halt. A node that is behind casts no timeout
vote, although that vote needs no weights; letting it vote would probably shorten those epochs.
