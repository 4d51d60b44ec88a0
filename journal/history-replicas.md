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
Its capacity is still finite. `benchmarks/simulated_history.py` replaced 20 nodes every ten minutes, which is 20 times the planned
churn: no delta was lost in the first replacement, 47 of 166 by the second, and 151 of 239 by the third. It has not been run at
the planned churn or with 300 nodes.
