# Operations on the broadcast tree

**S**: simulated with `benchmarks/broadcast_latency.py` on the benchmark's hosts and attackers, one run per seed. **R**: 512 real processes.
**C**: calculated. [Two trees](broadcast-trees.md) have since replaced this one; the rules for operations remain.

## Problem

At 4,000 nodes a healthy leader used 100 kB of a cap of 81: 32 for paths, 26 for submissions and 20 for the body (S). Every node received the body
1.7 times, over a tree of its own. All broadcast edges changed at an era's end.

## Decision

Keep the tree of subscriptions, and let everything use it. Operations and templates climb its edges to the core, and a block names its operations
in six bytes each. Positions follow the accounts' tree keys, and each node draws one of its three sources.

The [lean model's](lean-overlay.md) mesh of announcements was not built. It needs three messages per hop, and each waits behind a bulk datagram. That model took 5.3 to 6.3 s per
broadcast with announcements, and 4.5 to 4.8 s with a push tree.

## Results (S)

Before and after differ only in this mechanism; "after" lacks the last three fixes of the table below. Times are medians, from the first holder until two thirds hold the item.

| Nodes, seed | Prepare certificate, s | Commit certificate, s | Template, s | Body, s | Operations sent: mean, worst window, kB | Epoch, s |
|---|---|---|---|---|---|---|
| 256, 2 | 1.39, 1.52 | 1.31, 1.67 | 2.42, 2.47 | 5.4, 2.8 | 0.7, 1.0; 9.3, 11.0 | 11.3, 10.5 |
| 256, 3 | 1.63, 1.50 | 1.42, 1.63 | 3.15, 2.80 | 9.3, 3.0 | 0.9, 1.2; 11.4, 12.5 | 12.5, 12.3 |
| 1,000, 2 | 1.92, 1.91 | 2.35, 2.56 | 2.34, 2.98 | 18.1, 3.3 | 1.9, 2.2; 24.7, 16.5 | 18.1, 18.4 |

**No broadcast became faster, and the mean node sends 0.3 kB more.** Each operation has its own header of 50 bytes. The gains are that leaders have no edges
and no fan-in, and that the worst window grows less with the registry. An operation itself needs 2 to 6 s at 256 nodes, and 4 to 20 s at 1,000.

Four hops of five copies need 1.3 s at 1,000 nodes (C), so another tree could save a third at most. The rest is the wait behind bulk datagrams.

At 64 nodes, with all attackers running `eclipse` or `announce_falsely`, certificates took 0.8 to 0.9 s, and the worst windows had 56 and 59 kB (S, seed 2).

## What failed

| Design | Result | Replacement |
|---|---|---|
| A core of four nodes, mostly punchable, so that few are hostile | Certificates took 1.4 s instead of 0.8 at 64 nodes (S). Those nodes upload the most parts, and a hop from one took 0.78 s instead of 0.33 | The public core stays |
| Quotas at the relays only | Profiles and late proofs filled them, so nodes held other operations than the leader and fetched the difference. Relays sent 15 to 25 kB, and broke the cap (R) | Authors adapt their rate, and aggregators relay last |
| A leader names every operation that it holds | Voters had to request young ones. Full bodies completed 2 to 4 s after their template at 24 nodes (S) | It waits for up to half an epoch |
| All operations below the priority of votes | Attendances waited over an epoch at the roots of 16 nodes (S) | The quorum's operations have the votes' priority |
| A receipt for every late claim | 110 to 131 receipts in 30 epochs at 64 nodes, where 23 would do (S). Leaders used to discard most | Further receipts wait three epochs: 68 to 91 with a wait of two |
| Receipts only on the tree, also in small meshes | At 16 nodes, one waited up to 6 s at a root, longer than an epoch. Of the tasks that were due, 89 to 94% had credit at depth 1 (S, three seeds) | With credit periods of one epoch, receipts also go to two leaders, and further ones do not wait: 100%, for up to 3.6 kB more in the worst window |
| A certified block's body is downloaded only after the delta's transfer time | A node that had missed the outline waited 5 s for nothing, fell behind, and sent no claim until its next live block (S) | Without an outline it downloads the body at once, and it claims as soon as peers confirm its tip |
| The first version of a report wins | An old attendance blocked each newer one | An operation that a leader would prefer passes too |
| A source becomes the parent when it is asked | A false announcement, or a template from a nearby leader, displaced good parents | Only a delivered certificate counts |
| Five children per relay instead of six | With a third of the relays silent, 83 of 500 nodes still had to request, against under 50 | Six |
| Any second copy is a duplicate | A hostile source could pass an operation down first, and so stop its climb | The author's copy still climbs |
| Requesting every announced operation | In a storm of joins, a relay requested up to 15 per epoch (S) | Three beyond the quota |
| Quotas renew with every block | After default blocks, the whole backlog spread again in each epoch, 4 to 14 kB per relay, and helped to fail the next (R) | The backlog keeps its quota |

## Readiness

The authors' rate limit also slowed the declarations for which an upgrade or an adoption waits. They now count as 3/7 of their bytes. All of 192 nodes
became ready in one epoch (S, seed 2, one run each):

| Share of a body | Epochs and seconds until 85% are final | Windows above the cap |
|---|---|---|
| Submissions to leaders, before this mechanism | 15, 254 | 2 |
| 30% | Stopped at 71% after 14 epochs, at about 5 per epoch | 1 |
| 70%, chosen | 16, 228 | 0 |
| 100% | 16, 237 | 0 |

A body holds about 15 declarations. The first senders are three bodies' worth, so all variants fill the first six bodies.

With the stand-in, a change of profile on all of 512 nodes takes about 100 epochs, and 85% of them declare their readiness in about 40 (calculated).

## Not built

- **Delta parts on this tree.** Only a fifth of the nodes relay in it, to four to six children. A delta of 6 kB would cost each 24 to 36 kB and 12 to 18 s of the planned uplink (C).
  Operations of half that size already broke the cap there, as above. The exchange's trees use every uplink.
- **Several operations per datagram.** It would save about 15% of their bytes (C), and delay each by a quarter of an epoch.
- **A second tree for operations,** whose relays are the first one's leaves. It would take 5 to 15 kB off the relays, for two or three more edges per node.

## Open

- The roots and relays carry all operations: up to 12 kB a window at 256 nodes. Nothing was measured here at 4,000.
- A leader signs its template, and so reveals its beacon value, once the parent is locked, not committed. That is unchanged.
