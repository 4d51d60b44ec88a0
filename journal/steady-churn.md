# The steady state of churn at 4,000 nodes

**Problem.** Catch-up was built for meshes with few servers, so it guarantees a share of every server. At 4,000 nodes the median window had 48 kB
and a tenth had over 66 kB (real), and no run had lasted until downloads reach their full size.

## Demand and supply

Calculated for the benchmark: 1,200 departures an hour, of which half return without a store. That is 3.3 downloads per epoch of 20 s.

| Download | Bytes |
|---|---|
| Up to epoch 310: every entry and delta | 8.4 kB per epoch (real: 7 to 10) |
| Later: a snapshot, a state, and the epochs since | 1.7 + 0.6 + 0.5 MB |
| All downloads, per epoch | 9.5 MB, or 2.4 kB sent by each node |
| Repair by extra holders at epoch 750, per epoch | 12 MB more |

A node has spare bytes if its usual window is below 48 kB. Summed over the logged windows of two real runs, within each node's uplink and serving limit:

| MB per epoch | Median window of 48 kB | Of 38 kB |
|---|---|---|
| Punchable nodes | 2.8 | 5.5 |
| Punchable vote aggregators | 2.4 | 3.9 |
| Public nodes, hostile ones included | 2.1 | 4.3 |
| Nodes behind symmetric NATs, which only a public newcomer reaches | 4.1 | 5.1 |

So spare bytes cover the downloads, if all four classes serve, and do not cover repair as well.

## Changes

They apply above 96 nodes, or 112 for old epochs. Gains are calculated unless labelled.

| Before | Now | Gain |
|---|---|---|
| Downloads had a quarter of each uplink, and entries the priority of votes | Idle link time, except for the latest three epochs | No entry of 4 kB holds a public node's votes for 2 s |
| Quotas of 7 to 13 kB ignored the server's usual traffic | A quota ends where the expected window reaches 55 kB | A node whose usual window exceeds that serves nothing |
| Half of all newcomers fetched every old delta | Only once under half of the registry holds the epoch | The 12 MB. After 750 epochs, 57% of the founders still have their first store, and P1 needs 37% |
| A member with an empty disk scanned with its old `presence_epoch`, and fetched all epochs | It fetches none before its skip | Up to 6 MB for a fifth of the downloads |
| Every leaver opened paths to the same 26 nodes per segment | None for epochs that 35% of the registry hold, and otherwise 8 per window | 26 to 78 handshakes in the leaver's windows, and 1.3 per epoch at each replica |
| The choice of a snapshot ignored entries | It counts them, less a state | Snapshots start at epoch 310, not 470; about 0.7 MB per download in between |
| No vote aggregator served, and public newcomers used random nodes | Cell aggregators serve, and public newcomers start with symmetric NATs | Two rows of the table above |
| A ledger that was far behind came from public nodes alone | Every second source is another node | Up to half of those bytes |
| `known-mesh.json` named the 16 lowest public keys at every node | The 16 after the node's own key | Four restarts per epoch no longer meet at one peer |
| Single polls and a lagging voter's requests went to random public nodes | To neighbors first, and one round per slow epoch | A handshake each |

The chain does not record when an account lost its store. `presence_epoch` also advances with every profile change, so by itself it would soon show too few holders.
A founder without a recovery nonce counts from epoch 1. Later members are undercounted, which only starts repair early.

## A newcomer that never started

In a real run of 133 epochs, one newcomer received 11 kB in 100 epochs. I suspected its link class, then request timeouts; sixteen simulated public newcomers all started.
While at most two peers have answered, a poll goes to one of them first, and downloads use no others. A node that is far behind sends one poll per epoch, so
it never met a third peer. That fits the counters, and a test reproduces it; the node's own log was not kept. With a genesis of which 45% of the public nodes are gone, a quarter of all
newcomers would get so few replies to their first six polls. Such a node now polls two peers.

## Three waits that two failing tests showed

Simulated, one seed each, in meshes of four nodes.

| Wait | Change | Before | After |
|---|---|---|---|
| The delta after the tip waited for an exchange that had ended, so a node stayed three epochs behind | It is fetched at once if the ledger holds a later entry | A restored member follows from epoch 52 | 27 |
| A server's offer for the next window named the latest request, which was an entry | It keeps the delta or snapshot | A newcomer behind a symmetric NAT reaches the tip at epoch 220 | 190 |
| A server spent its last bytes, and could not refuse the open requests. They timed out, and the requester ignored its offers for two epochs | It keeps 1 kB for such a peer | 190 | 120 |

More inbound credit for that peer's requests gave only 210, and was not adopted. The last change was measured together with the first.

## Measurements

Simulated: the benchmark with a payload of 9 kB, a snapshot every 8 epochs, and 60% churn an hour, which gives each node the serving load of 4,000 nodes. Newcomers were forced to take
the snapshot of 2.1 MB. One seed each, before the four fixes above. The rows of the table of changes were not measured singly.

| | Epochs | Registered, banned | Snapshot loaded after: median, worst | Mean epoch | Violations |
|---|---|---|---|---|---|
| 130 nodes, with guaranteed shares and all repair | 128 | 119, 3 | 485 s, 645 s | 16.4 s | 0 |
| 130 nodes, now | 128 | 120, 4 | 451 s, 793 s | 15.7 s | 0 |
| 200 nodes, now | First 96 | 187, 6 | 307 s, 454 s | 14.3 s | 0 |

These meshes have few full nodes, so they show only that the guarantees were not needed. No download selected a second snapshot: servers keep six, and those in use.

Real, 4,000 nodes, with the changes of priority and quotas: a download of 0.5 MB took 11 epochs at the median, and one of 0.9 MB 14. Serving was 0.5 kB of the mean window at epoch 40.
When a backlog of operations raised the median window to 52 kB, the nodes in catch-up grew from 80 to 190, as the table of supply predicts.

## What remained

[A later entry](download-supply.md) addresses the first and the last point.

- A newcomer receives about 60 kB per epoch of entries and deltas (real), and 170 kB of a snapshot (simulated), against 8 kB of growth. Its 96 servers could give 400 kB. It finds
  only three sources per round of queries, and a chunk waits 5 to 16 s behind the exchange while later entries wait for it. Expect 20 to 50 epochs per download and about 3,750 registered nodes.
- Offers, refusals and repeated queries add 17% to a download when servers are short of bytes (simulated).
- No smaller encoding was found; see [the sizes](newcomer-bytes.md). Waiting newcomers have idle uplinks and could serve each other, but no registry lists them.
- After about five hours, under half of the founders remain and repair begins. Its demand then grows with the chain, and it competes with downloads.
