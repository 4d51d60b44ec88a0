# A simulator that reaches 10,000 nodes and can fail

Real meshes take minutes per run and do not repeat. We needed thousands of seeded fault schedules, and meshes larger than
our machines, without a second implementation of the protocol.

## What is replaced

The node core, the transport's pacer, meter and reassembly, and the wire encodings are real. BLS is replaced by a linear
scheme, encryption by a tag, and training by hashes. The modelled residual hashes its whole history, so a wrong replay
changes every later digest. Both real components stay selectable, and tests run each.

Functions whose cost grows with the registry (state transition, certificate checks) and all learner calls are computed
once per mesh. The profile of 1,000 nodes was then flat: no function took more than 7%. A node exchanges about 120
datagrams per epoch, so 10,000 nodes for 30 epochs would take hours in one process.

| Option | Outcome |
|---|---|
| Deliver whole messages, without the transport | Not built: pacing and the traffic cap are what we want to measure |
| Shards that advance in steps of the shortest datagram's sending time | Chosen. 4,000 nodes, 30 epochs: 65 CPU minutes in 15 minutes on 8 cores |

We guessed 20 minutes for 10,000 nodes. It takes 85 to 115 s per epoch, and memory grew by 1 GB per epoch. We attribute
most of that to transport sessions with former peers, so workers keep 512 per node. A 30-epoch run was stopped after 23
epochs and 45 minutes, without a report.

## Checks that can fail

Scripted adversaries rarely complete a fork, even of a broken protocol. The checker therefore counts a block as committable
once the honest commit votes that were sent, plus every hostile key, reach a quorum. When nodes drop their lock on a view
change, 32 of 200 seeds report a fork. Tests trigger each safety invariant with a broken node.

## What the campaigns found

No unmodified version showed a fork, a rollback or a double vote. Everything else failed at first.

| Version | Seeds | Stalled | Node never recovers | Stale base | Above the cap |
|---|---|---|---|---|---|
| First node core | 60 | 34 | 2 | 1 | 0 |
| Proposal after an early delta; no deadlock between ledger and weights | 200 | 0 | 28 | 6 | 5 |
| Catch-up rewritten ([catch-up](catch-up.md)) | 200 | 1 | 6 | 1 | 1 |
| Serving in idle time | 2,000 | 1 | 2 | 5 | 0 |
| Ranked requesters; lowest recent latency estimate | 2,000 | 0 | 1 | 0 | 1 |
| Serving in all idle time; lower transfer budgets (a8ab10f) | 2,000 | 0 | 0 | 0 | 2 |

The stall in the fourth row was the harness's fault: a twinned node that was turned honest stayed half unreachable and
without its vote log. The excess in the fifth row came from heartbeats that were retried for ever. The two in the last
row are not diagnosed.

Three faults escaped the seeds and were found by directed tests or real runs: a joiner that registered before writing a
vote log abstained for ever; a node that led twice in a row never emptied its pool, so credit stopped; and one registered
node could take every server's catch-up budget. A fourth, a commit certificate passed off as a proposal's lock, was found
by code review. Mutating bytes cannot produce valid signatures in a wrong context, so the fuzz test now also splices
fields between messages.
