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

## Open

`scenarios/churn.toml` exceeds the cap in epoch 1. I blamed the renewal, which stayed enabled in a node's first epoch. That
defect was real and is fixed, but a run of four epochs then still reached 2.13%, with 42 kB sent and 42 kB received.
