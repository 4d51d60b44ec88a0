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
| Serving newcomers stretches epochs until the allowance renews, so the checkers accept more than 2% per epoch | See [the strict check](#the-strict-check). In `resources.toml`, 79 of 252 epochs at `e5f020a` and 11 of 500 with the smaller default payload |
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

## The strict check

A second model, which wrote neither the product nor the checker above, repeated the check. No separate machines were
available, so its real processes ran on one machine. Several runs shared the cores, so their times are upper bounds.

### P5

Both checkers had granted `ceil(seconds / nominal_epoch_seconds)` caps to any window, although the design renews the
allowance only in a pause. They now share one definition, which derives pauses from the injected faults.

| Decision | Reason |
|---|---|
| Round the paused time down | Otherwise a pause of 0.1 s earns a whole cap |
| Count it per epoch of the mesh | An isolated node would otherwise get both renewals and catch-up allowances for the same time |
| Count link bytes in the simulator, also up to a stop | A node's own meter omits datagrams that it cannot authenticate |
| Ignore "not live" from a node that is current | A node that started its window early could have averaged two epochs |
| Ignore "live" from a node more than two epochs behind | The first version charged 17 epochs of a node with a full disk to one. That was the checker's error |

A resync is still bounded only by its mean per epoch.

### Review of the earlier changes

| Change | Verdict |
|---|---|
| P1 for old deltas | Too weak. Nodes that held only the block counted as servers if three sampled restorations succeeded, and so did unregistered nodes. Every epoch is now downloaded from f+1 registered nodes. Only the test suite has needed a restoration for that; in the `churn` run, 44 nodes still stored every delta |
| The P4 test with a task exactly three epochs behind | Stricter: it sits on the boundary, and only the rule on finalization times can catch it |
| `slow-auditors.toml` with the default task | Stricter, because slow tasks are now late. It has 30 epochs under the fault instead of 50. Nothing asserts the 15% bound on real processes; it is read from the report |
| The memory test on the largest node | Its assertion is unchanged. It would miss a slow leak on only a smaller node |

### Findings

Simulated unless stated.

| Finding | Outcome |
|---|---|
| Seven attacks on transfers and serving broke P5 12 to 302 times in 24 epochs, at the largest payload | None at the default payload after the fixes; not repeated at the largest |
| With 180 s tasks, ordinary epochs renewed the allowance: up to 147 kB | 74 kB on another seed, which later stalled for 1,500 s; not diagnosed |
| A lagging node of a one-group mesh used 124 kB | 73 kB on another seed |
| Consensus seed 551: two nodes stopped syncing for good | Fixed |
| Consensus seed 1509 broke P4. With 5 of 16 nodes lying and 4 suspended, so did 6 of 16 seeds | 0 of 16 with `f + 1` confirmations. After a crash, 1 of 16 still failed, and 0 after a second fix |
| Real `faults`: 92.8% credited. All 125 lost tasks came from the kill of all nodes: 93 had receipts only in memory, and 32 were never merged | 98.1% and 96.3% with stored receipts |
| Real `quorum`: 97.9% and 91.3% credited, all through unmerged epochs around the outages | Open; the target is 95% |
| Five campaign seeds exceed the cap in epochs of about 1 to 2 minutes | Open |
| Real `churn`: three of the first nodes to start used up to 2.08% in epoch 1. A quorum was running after 0.65 nominal epochs, and the epoch took 1.5 | Open. The run was ended before its replay |
| Real `churn` with 16 nodes at five times its rate halted at epoch 54 | Expected: over a third of the registry was gone for good |

## The third check

### Changes to the simulator

| Change | Reason |
|---|---|
| Windows that are open at the end count for P5 | A node that never caught up, or a mesh that stalled, had its last window left out |
| The families `staggered`, `outage`, `mixed` and `long_tasks` have full-size payloads | With the 3 kB payloads of the two older families, 4 of 1,411 seeds broke P5. With full-size ones, 20 of 100 random meshes did at `87412a3`, with up to 154 kB |
| Resumption counts from the end of the last fault | It had counted from a fixed instant, by which most meshes had long recovered |
| `short_first_task` | The modelled first task had full length, while nodes took it for 0.3 of a task. With long tasks, their first timeouts were 3.3 times too long. As a default it would have changed every seed that reproduces a known failure, and five tests |
| The invariant `invalid_credit` | An attested update can now earn credit without a merge, so the check of merged slices no longer covered P3 |

### Review of changed tests

A model that wrote none of the product reviewed every change to an existing test between `87412a3` and `99a5e6a`.

| Change | Verdict |
|---|---|
| Mocks in the aggregation, timing and broadcast tests | As strict. The full-window test still fails at all three sizes without the cap bound. The new backlog bound could be deleted unnoticed, and has since got a test |
| The withheld ledger entry is identified by its request | Stricter. The old test withheld nothing on two of six seeds |
| A crashed leader is evicted by the fifth block, not the fourth | Weaker, on purpose: the product dropped its new rule of three misses, which hostile leaders could have used. Neither version existed at `87412a3` |
| The monitor's test of a framed honest node | The old test was wrong. Its only honest node was the victim, and peers ignore a banned node, so in 2 of 16 seeds it never finalized its own ban, at `87412a3` too. The replacement has honest witnesses and passes 300 of 300 seeds. The model that led the product work reviewed it |

### Findings

`docs/testbed.md` and `docs/simulator.md` have all results of `99a5e6a`. The campaigns used seeds from 100,000, which no
one had seen before the code was final.

| Finding | Outcome |
|---|---|
| Simulated slow nodes cost 25%, while the documents said 11%. Nobody had repeated the benchmark after `fb6818f` made two groups the default; a run at each of 37 commits found that one | Three groups again: 9.7% simulated and 12.2% real. A higher prefetch limit reached 18% at best, with up to 10 kB more in the worst window |
| Real `quorum`: 92.5% credited at `b4a13a3` | 99.2% with credit for omitted updates and three groups |
| Real `churn`, epoch 1, which broke P5 at `87412a3` | 1.85% at `e20b61c`, 1.93% at `b2cd82c`, and up to 1.97% in seven starts at `99a5e6a` |
| Real `churn`, epoch 2: 90 nodes exceeded the cap, with up to 3.20% | Open; see below |
| Consensus seed 101268 breaks P4 | Fixed in `cf10607`. The confirmation count was limited to half of the other relays, so it was 1 and not `f + 1 = 2`, and the lying peer answered first |
| 1,500 further consensus seeds at `c675b7a`: 200904 breaks P4, and 200912 halts | Open. In 200912, the lagging node's ledger stays at epoch 23 of 66 for 3,600 s. It sends subscriptions but gets almost no offers; the cause is unknown |
| Ten nodes that return 7 epochs behind with intact disks need over 8 epochs to catch up, and 4 or 5 are evicted (real) | Open. The servers' spare traffic is the limit, in simulations of `87412a3` too |
| The table of P5 failures gave 2.55% for recovery seed 5007 at `87412a3`; its worst window had 3.02% | The campaign now prints each seed's worst window. That seed passes |

In the failed `churn` run, the machine was mostly idle during epoch 2. Epoch 1 had needed a second view. In epoch 2, only
86 nodes logged their group's attestation, and 75 held the whole delta at their deadline, with a quorum of 86. The block was
locked 0.3 s before its view timed out, so no empty block could replace it. It was committed in view 3, 22 s later.

Eight short starts passed, two of them before the full run. They could not have shown a failure that occurs in about one
start of seven, and the first two still had two groups. The missing attestations were those of founders that
started after the flood, which `c675b7a` addresses.

Not repeated at `99a5e6a`: faults on separate machines, the experiment without replay in `docs/learning.md`, and more than
one seed of each real scenario.
