# Two broadcast trees

**M**: `benchmarks/broadcast_tree.py`, the product's `Broadcast` alone on modelled links, with 4,000 nodes, 590 bytes per copy, 1% loss, and 14 certificates per seed.
**S**: whole simulated meshes. **R**: 4,000 real processes. **C**: calculated. A time runs from the first origin until 70% of the nodes hold the certificate.
[Slots](relay-slots.md) have since replaced the lowest levels of the first tree.

## Problem

Two certificates and a template lie on each epoch's serial path. A vote phase took 7 s (R). One tree carried them and all operations, so its relays sent up to
25 kB of those per window (S), and 80% of the first run's overruns were at relays (R).

## The limit

A copy takes 0.31 s on the mean uplink, and a relay must verify a certificate before it forwards any of it. A static model (C: 80 ms per hop, half of the relays
behind a bulk datagram, no loss) compared the shapes:

| Order of the relays | Even fan-out of 4 | Up to 7 children, shrinking shares | Greedy schedule, up to 7 | Greedy, no bound |
|---|---|---|---|---|
| At random above 0.9 times the plan, below eight public roots, as before | 5.28 | | | |
| Biased towards rates up to 1.5 times the plan | 4.36 | 3.88 | 3.51 | |
| Up to twice the plan | 3.93 | 3.60 | 3.22 | |
| By rate | 3.38 | 3.17 | 2.80 | 2.64 |

I had expected the binomial shape to matter most. It gains 6 to 11%; the rates gain a third. The greedy schedule changes most edges when one node leaves, so it was not built.

## Decision

- **A priority search tree over hashed ids.** The best node of an interval supplies the best ones of its subintervals. The fan-out has an exact bound, and a change moves only nearby
  edges. The old tree followed ranks, which every join shifts, so its edges had to drift.
- **Certificates take the fastest declared uplinks.** Three roots replace the eight public ones, which remain a fallback from view 2 on.
- **Operations take a second tree,** with three children and other relays. It ignores high declarations, so attackers cannot capture both.
- A node still has three sources: its parent in each tree, and a drawn backup.

## Results

| Variant (M, seed 1) | 70%, s | 90%, s | Bytes sent for two certificates: mean, most |
|---|---|---|---|
| Before (seeds 2 and 3: 3.98, 3.82) | 4.14 | 4.88 | 1,516; 14,502 |
| **Now** (3.07, 3.13) | **2.98** | 3.82 | 1,423; 10,479 |
| Without the order by rate, above 0.9 times the plan | 4.41 | 5.31 | 1,466; 9,370 |
| An even fan-out of 4 | 3.31 | 4.15 | 1,427; 8,477 |
| Requests that ignore the planned arrival times | 3.04 | 3.79 | 1,553; 10,373 |
| No bulk datagram ahead of a copy (a bound) | 2.51 | 3.20 | 1,400; 10,479 |
| Certificates of 350 bytes (a bound) | 2.18 | 2.88 | 936; 5,494 |
| A tenth of the relays drop everything, anew in each epoch | 3.86 | 5.02 | 1,723; 12,946 |
| 10% silent public nodes | 3.01 | 3.87 | 1,324; 10,585 |
| **The same nodes declare the fastest uplinks behind NAT** (before: 4.58) | **7.29** | 8.23 | 1,680; 19,686 |

**On real processes with tasks, the prepare certificate took 2.7 to 2.9 s** in five blocks from 20 to 40 (R). Replaying the chain gives the planned tree, and so each hop's
delay beyond its plan. The median was below zero, so the wait behind bulk datagrams is smaller than modelled.

With 300 nodes and three quarters of the operations of 4,000 (S, one seed; tenfold churn and 1.6% loss):

| Build | Prepare, commit, template, s | Operations sent: mean, most, kB | Median share of the nodes that request part of a body |
|---|---|---|---|
| One tree | 1.50, 1.50, 2.79 | 2.9, 24.9 | 55% |
| Two trees | 0.83, 0.95, 1.95 | 2.7, 17.4 | 20% |
| Also bundles, one announcer of operations, and later naming | 0.88, 0.94, 2.20 | 2.5, 15.5 | 31% |

The last row shows no gain in time. Its leaders already sent straight to the roots, which can only pay in a deeper tree: the climb has six hops at 4,000 nodes (C).
Nothing measured that alone, nor the next leader's subscription to a root, which should give it the lock 2 s earlier (C).

## What failed

| Design | Result | Replacement |
|---|---|---|
| A parent that supplies a body late is replaced, as in the single tree | When bodies were late everywhere, nearly all nodes left their planned parents, and waited 1.3 s after their announcements. Certificates took 5.9 s instead of 3.1 (R) | Bodies replace nobody, and a planned parent's announcement is requested at once |
| Repair delays in measured hops | A slow phase lengthened the next one's repairs | At most the time of one datagram per hop |
| Three repaired operations replace the parent | Repairs come in bursts. Nodes sent 2.3 subscriptions per epoch, and relays of certificates took up operations (R) | Up to twelve earlier deliveries count against them |
| A relay's copies wait for the pacer | Finalizing blocks the event loop. Later children got the commit certificate 0.3 s later than planned, beyond the first child's delay (R) | Four datagrams may leave early |
| Roots hold operations for 2.4 s, so that they share datagrams | Joins took 11 s instead of 8, for about 4% of the bytes (S, with other changes) | Only messages that wait anyway share one |
| All relays of operations are chosen last | They had 0.5 to 0.9 times the planned rate, and a hop took over 1 s (S) | The upper levels are drawn first |
| Nodes behind NAT relay first in every mesh | Four of 16 paid 9.5 kB of keepalives in a long task (S) | The majority class relays first |
| The leader's root replaces its parent | A hostile root delayed the lock by 3.4 s, and the view failed (S, 24 nodes) | Both push |
| Replies to requests for a body share datagrams with the gossip | They waited behind its backlog. After 21 of 30 nodes had left, two of six seeds exceeded the cap, against none (S) | They have the priority of votes |
| A silent parent returns once it announces again | One that only announces was the parent in every second epoch | The delay doubles |

In a later view, a leader names only what it held when the epoch began. Full relays may have dropped the rest, and its repair would fall on the fullest windows. This was not measured.

## What remains

- The tree is within 15% of the greedy schedule with its fan-out. The signer bitmap is three quarters of a copy, and each 100 bytes cost 0.33 s.
- **False rates capture the first tree,** and no node can check a distant uplink. Certificates then spread by announcements over the other edges, and that does not improve
  within 30 epochs. With 160 nodes they took 2.6 to 3.7 s instead of 1.0, and no view failed (S, two attacks). Relays would need a reputation on the chain. A cap on the rates that count costs every healthy broadcast 0.4 to 0.7 s (first table), and still leaves attackers
  over half of the top.
- A node sent 5.4 kB of operations for bodies of 2.7 kB (R, before the last change to parents and receipts; bundles counted singly). Headers are 0.95 kB of the difference. A fifth of the operations
  came by request, and the parent then often pushed them too. A notice to the parent would save about 0.35 kB (C).
