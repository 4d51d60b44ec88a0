# Old epochs on few nodes

Once newcomers skip the ledger, old entries need repair, as old deltas already did. At 1.3B, 100B tokens make hundreds of
gigabytes of deltas, which no volunteer can keep.

| Scheme, computed for 4,000 nodes at 30% churn | Repair traffic, of the cap | Needs |
|---|---|---|
| Reed-Solomon shards at rate 1/10 | 1.8% | Shard roots and custody certificates on the chain, and a codec |
| 64 replicas (chosen) | About 9% | Nothing new: the chain's digests verify a replica |

The sections up to "A request that its own reservation blocked" describe the first design, of commit `6c8d0f4`.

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

## A quorum of holders

No repair rate suffices for every chain length, so something else must yield.

| Option | Result |
|---|---|
| Every newcomer fetches its share before it registers | Join time grows with the chain even where repair keeps up. Not built |
| Smaller entries, faster repair | A constant factor |
| A leaver hands over | Crashes bypass it, and a closed terminal cannot wait. Not built |
| Only a newcomer that would end the holders' quorum waits (chosen) | One flag in the profile, and one Presence per newcomer |

The chain enforces the rule, so concurrent joins cannot overshoot it. Up to 64 nodes, a quorum of holders includes `f + 1` honest
ones. Above that the flag counts nodes, not segments: a node with an empty share is a holder, so the rule binds only once most
nodes have a segment. Departures are not limited. Deltas are left out, since they can be recomputed and a mesh that cannot admit
nodes cannot. The cost: a mesh of up to 64 stand-in nodes cannot sustain 30% churn once its ledger takes over a lifetime to
download. We extrapolate that limit at about 10,000 epochs.

A newcomer must know its share before it has a node id. The first 64 ranks by key could be captured by grinding keys, so each
node is a replica independently, with probability `64 / n`. That also removed the salts and the three replica counts.

Repair now has its own server without slots; one slot had let only one node of a small mesh repair at a time. Its first version
sent no refusal when it was out of bytes, so requests timed out. With refusals, an offer in the next window and no reserve at the
receiver, a newcomer among four simulated nodes fetched 72 deltas in 21 epochs instead of 42. A custody proof is now a hash of 32
bytes, not a slice.

## Erasure codes

`experiments/erasure_history.py`: a model of churn, and the real time of `zfec` for one delta at 1.3B.

| Shards needed | Stored copies | Copies moved per lifetime | Loss if 60% leave | Unreadable behind a symmetric NAT | Codec |
|---|---|---|---|---|---|
| 1 of 64 (kept) | 64 | 64 | 2e-12 | 6e-6 | None |
| 4 of 80 | 20 | 21 | 8e-9 | 2e-3 | 0.11 s |
| 8 of 80 | 10 | 12 | 9e-6 | 8e-2 | 0.10 s |
| 16 of 160 | 10 | 12 | 4e-9 | 3e-2 | 0.19 s |
| 25 of 250 | 10 | 12 | 1e-12 | 2e-2 | 0.28 s |

A code is five times better in traffic at equal loss. At 4,000 nodes and 100B tokens, however, replicas take 0.8 GB of a node's
40 GB and about 3% of the cap; snapshots and recent deltas take the rest. A code would save 2% of the disk, and needs shard roots
on the chain, a repairer that pushes, and relays for symmetric NATs. It is not built. It would pay for 1.3B on a few hundred nodes,
where replicas take 108 GB of 148 GB.

## Results

One seed each, with 32-epoch segments. A tenth of the nodes withhold data, the oldest leave first, and 60% leave at the end.
Real runs use a model of 37,024 parameters and a cap of eight times its size. Simulated ones use the stand-in's links and cap.

| Run | Nodes | Churn | Replacements | Result |
|---|---|---|---|---|
| Real | 152 | One node per epoch | 3 | P1 to P6 kept over 532 epochs. The final probe of 51 nodes took 25 s |
| Real | 100 | The same | 3 | P1 to P6 kept over 367 epochs. The probe took 13 s |
| Real | 300 | 7.5 nodes per epoch | 1.6 | Halted at 23 nodes: blocks admitted two to four newcomers |
| Simulated | 300 | 100% an hour, 20 s tasks | 3 | 546 of 546 epochs fetched, none recomputed |
| Simulated, two seeds | 20 | 30% an hour, 240 s tasks | 3 | 134 of 134 and 135 of 135 fetched, none recomputed. One node exceeded the cap in a stall |
| Simulated | 10 | 600% an hour; a node leaves once its replacement is registered | 9 | 725 of 725 entries kept, where the first design lost 364 of 608. 556 deltas recomputed |
| Simulated | 10 | The same, but nodes leave on schedule | 7 | Shrank to four nodes and halted at epoch 467; then its last holders left |

The simulated run of 300 predates the budget's closing levels and had 48 violations; the ten printed exceeded the cap in one slow
epoch. In the first two real runs, five and two nodes were behind at the end; those logged were newcomers still at epoch 0.

The runs of 20 nodes suspended delta repair during pauses, which the product does not yet do. Without that, one of the two seeds
lost six deltas and no entry. A simulated run of 300 nodes at 30% an hour was stopped during its final downloads. Three
replacements lost nothing, but its registry shrank to 195, for an unknown reason. After the departure, the 12 inspected disks (an
eighth of all) lacked 32 entries and 64 deltas. A run of 20 nodes behind NAT lost nothing, but fetched only 444 of 609 epochs
before a timeout of 6,000 s.

A real run of 100 nodes without churn checked the disk plan. Its deltas were 15 snapshots' size, as for 100B tokens at 1.3B. The
plan gave 4.5 MB without the event log; the stores took 2.9 to 4.0 MB, and held the deltas of 81 to 209 of 209 epochs.
