# The independent promise check

A model that wrote none of the product checked P1 to P6 and the documents' claims. `docs/testbed.md` has the current
figures.

## Why a second checker

The test bed forks its nodes, creates their keys itself and trusts their logged events. `benchmarks/api_check/` sees only
the HTTP answers of nodes made by `loom keygen`, `loom init` and `loom node`. Both meshes ran on the same machines under
the same faults. Only the second showed that founders which start seconds apart finalized three empty epochs.

## Three runs on separate machines

31 nodes; an epoch normally takes 5 s. Ranges cover both meshes. Neither checker found a fork, a lost epoch or a stale
base. The second run was stopped before its replay.

| Commit | Slowest epoch with 10 nodes missing | Restart of all nodes to the next block | Ten empty disks |
|---|---|---|---|
| `099b3cc` | 98 and 160 s | 28 s | All back within 4.5 minutes |
| `db1d4ca` | 22 and 32 s | 18 s | 3 back after 10 minutes |
| `e5f020a` | 21 and 30 s | 27 s, of which 12 s is process start | 1 back after 7 minutes |

Direct exchange made the deltas larger, and so made this short resync slower.

## Findings

| Finding | Outcome |
|---|---|
| The latency estimate and the view timeouts compounded at an exact quorum | Fixed |
| A fifth of slow nodes lengthened the median epoch by 17% | 11% |
| `drain_servers` made ten epochs take 50 to 68 s, with 127 kB per node | Mean 20 s, at most 93 kB |
| Serving newcomers stretches epochs until the allowance renews, so the checkers accept more than 2% per epoch | Open; reported as `renewed_epoch_count`. In `resources.toml`, 79 of 252 epochs at `e5f020a` and 11 of 500 with the smaller default payload |
| 9 of 40 simulated clean leaves never reached the chain | 3 of 40; such a node is evicted |
| A syncing node served old credits and an old `latest` | Status 503 |
| Recovery seed 5081 exceeded the cap by 8% at `b589437` | Passes since `e5f020a`; not diagnosed |
| With `payload_share = 0.75`, nodes of a fault-free simulated mesh lagged for up to 20 epochs, and one was evicted. The fixed prefetch limit no longer held back the next epoch, so sources declined stragglers. No invariant covers this | Scaling that limit and the part size with the payload took the epochs that a node did not follow live from 7 to 34 per run to 0, and the epoch from 11.6 to 12.3 s. The limit alone left 3 to 8, and smaller parts alone 3 to 13 |

The first real run with slow nodes showed only 1.5% growth. Its tasks were so short that none was late even at a tenth
of the speed, so it tested nothing. The scenario now uses the default task.

## Changes to the checker

- Charging an interrupted resync against its whole gap matches the design. But that allowance also covered sent bytes,
  although only a node's own download is exempt. Sent bytes now have their own bound.
- P1 required f+1 stored copies of every old delta. With eight assigned replicas, it requires f+1 copies of the block,
  one of the delta, and that sampled nodes deliver a delta that they lack. This accepts histories that the earlier rule
  rejected. No run above had fewer than f+1 copies.
- The memory test, which compares the largest node, fails with an injected leak of one object per epoch. The poll test,
  which waits 3 s, fails with `has_majority_claim` disabled.

## The memory that kept rising

The median node's private memory had risen by 5 MiB in the last 190 of 500 epochs. Ten processes at `099b3cc` then ran
610 epochs while `mallinfo2`, SQLite and `tracemalloc` were sampled inside them.

| Quantity, for nodes that never restarted | Epoch 100 | Epoch 500 |
|---|---|---|
| Live Python allocations | 580,000 to 581,000 | 581,000 to 584,000, and 580,000 to 581,000 at epoch 600 |
| Allocated by `malloc` | 108 to 120 MiB | 110 to 117 MiB |
| SQLite, the first suspect | 0.4 MiB | 0.4 MiB at epoch 350 |
| Private memory | 70 to 108 MiB | 71 to 111 MiB |

Nothing leaks. A node's private memory rises in a few steps of up to 36 MiB, and the free heap rises with it. The large
step comes with the node's sixth thread, presumably its first audit beside a task. More nodes have taken that step in
each later epoch, so the median rises while the maximum stays.
