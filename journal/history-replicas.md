# Old epochs on few nodes

Once newcomers skip the ledger, old entries need repair, as old deltas already did. At 1.3B, 100B tokens make hundreds of
gigabytes of deltas, which no volunteer can keep.

| Scheme, computed for 4,000 nodes at 30% churn | Repair traffic, of the cap | Needs |
|---|---|---|
| Reed-Solomon shards at rate 1/10 | 1.8% | Shard roots and custody certificates on the chain, and a codec |
| 64 replicas (chosen) | About 9% | Nothing new: the chain's digests verify a replica |

Erasure coding remains the better design for traffic, and for meshes of a few hundred nodes, where replicas leave every node its
own copies. It is not built.

Entries cannot be recomputed, so they always get 64 replicas and are repaired first. A certificate can be checked only against
the registry of its time. The unit of assignment is therefore a segment, which shares one state, not an epoch.

Each node checks custody for itself before it deletes, with one random slice per replica. A hostile replica can fetch that slice
on demand, so the check bounds only the honest replicas that have not finished their repair.

The first version repaired one epoch at a time in idle link time. On four simulated nodes that gave 3 epochs in 15 s, while the
chain grew by 5. Repair now keeps 16 slices in flight and has a guaranteed share; the same mesh repaired 97 epochs in 100 s.

Repair first shared the download slots, at the lowest rank, so steady churn could starve it. It now has slots of its own.
It still loses deltas in `benchmarks/simulated_history.py`, where the oldest node always leaves first and a tenth withhold data.
Slower churn may not help, since the history grows in proportion. One seed each, after two replacements (about 175 epochs):

| Nodes | Repair | Deltas without an honest holder |
|---|---|---|
| 20 | Idle time only if no download waits | 47 |
| 60 | The same | 21 |
| 60 | Shares idle time with downloads | 3 |
| 60 | Also restarts its scan, to follow the ranks (chosen) | 7 |

The restart showed no gain here. Repair starts only when few of an epoch's voters remain, which is probably too late; try an
earlier start next. No run had 300 nodes.
