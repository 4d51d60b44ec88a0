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

The restart showed no gain here. Delta repair starts only when few of an epoch's voters remain, which is probably too late.

## Entries

Entries were lost too. Their repair waited for a slot behind other nodes' delta repair, was guaranteed 5% of the uplink, and
advanced no faster than the scan. Now a node backfills whole segments once it is registered, without a slot and with a quarter
of each server's uplink. A replay fetches the entries that its node lacks. With the new timing, one test exceeded the traffic
cap in a long epoch, so delta repair now takes at most half of a window's spare bytes.

Simulated, one seed each, with 32-epoch segments (the default is 256) and a modelled learner. Runs at 30% churn use
`training_seconds=240` and the others 0.5, since 30% with short tasks takes thousands of epochs. For the last column, 60% of the
nodes then leave at once, and a newcomer fetches the entries in order and recomputes the deltas that it lacks.

| Nodes | Churn per hour | Replacements | Backfill | Epochs | Entries lost | Fewest honest holders | Deltas lost | Epochs fetched |
|---|---|---|---|---|---|---|---|---|
| 20 | 30% | 3 | No | 151 | 0 | 3 | 21 | 15 of 165, then a timeout of 3,000 s |
| 20 | 30% | 3 | Yes | 152 | 0 | 16 | 11 | 167 of 167 |
| 60 | 30% | 2 | Yes | 98 | 0 | 50 | 0 | Not run |
| 20 | 300% | 3 | No | 587 | 9 | 0 | 396 | 0 of 588 (without recomputation) |
| 20 | 300% | 3 | Yes | 553 | 0 | 10 | 357 | 554 of 554 |
| 60 | 300% | 2 | No | 257 | 0 | 24 | 11 | Not run |
| 60 | 300% | 2 | Yes | 239 | 0 | 45 | 0 | 245 of 245 |
| 10 | 600% | 5 | Yes | 354 | 0 | 2 | 296 | Not run |
| 10 | 600% | 6 | Yes | 406 | 32 | 0 | 340 | Not run |
| 10 | 600% | 9 | Yes | 608 | 364 | 0 | 536 | Not run |

Backfill postpones the loss and does not remove it. In a mesh of up to 64 nodes, each must fetch `k` entries per epoch after `k`
replacements, so any fixed rate fails eventually. A segment also costs a sequential proof and a state, which short segments
exaggerate. The first release could not lose entries, because a node registered only with the whole ledger. Requiring a node's
assigned segments before it registers would restore that in a small mesh, with a join time that grows with the chain. It is not
built. No run had over 60 nodes or a `--keep-history` node.

The initial weights of a successor run cannot be recomputed either, and have only the delta replicas of epoch 1.

## A request that its own reservation blocked

Backfill stalled for 16 epochs whenever the reservation for a reply took a window's last bytes. The budget then refused the
54-byte request, and the resolver waited for its timeout. In the test, 64 entries took 27 to 48 epochs instead of 16.

Making every resolver leave room for its open requests fixed that. It also changed when repairs of the exchange are sent, and two
regression scenarios got worse, one of them to a halt; whether by cause or by chance is unknown. So only backfill leaves that
room. The exchange can still lose a request this way. Charging the request together with its reservation would cover both.
