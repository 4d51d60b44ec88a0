# Membership when epochs take minutes

> The mode for long epochs described here was removed; [long-run-membership.md](long-run-membership.md) has its replacement.

Churn is a rate per hour, but an eviction took about a dozen epochs. With tasks of four minutes, crashed nodes stayed
registered for over an hour, and small meshes lost their quorum. All figures are simulated, except where marked as
calculated. They use `CAP_BYTES_PER_GROUP = 40_000`.

## Results

`benchmarks/eviction_delay.py` runs tasks of 240 s, 30% churn an hour and 10% withholding nodes. It multiplies the cap
and the links by 16, so that control messages weigh little, as in a large model. The 32-node rows use
`stall_seconds=3600 --hours 4 --seed-count 8`, and the others `node_count=16 --seed-count 12`. A stall ends its seed.

| Nodes | Commit | Stalls | Crash to eviction: mean, longest | Epoch: mean, longest | Start to registration |
|---|---|---|---|---|---|
| 32 | `87412a3`, before | 5 in 24 h | 4,350 s, 7,390 s | 414 s, 1,900 s | 1,335 s |
| 32 | `e20b61c`, first attempt | 0 in 32 h | 1,295 s, 3,400 s | 307 s, 1,300 s | 389 s |
| 32 | `a809c5f`, chosen | 0 in 32 h | 1,404 s, 2,229 s | 297 s, 723 s | 294 s |
| 16 | `87412a3` | 12 in 18 h | None completed | 428 s, 3,853 s | 3,207 s |
| 16 | `e20b61c` | 11 in 30 h | 3,683 s, 6,455 s | 457 s, 1,911 s | 1,156 s |
| 16 | `a809c5f` | 9 in 43 h | 1,590 s, 3,731 s | 299 s, 1,382 s | 1,282 s |

**Sixteen nodes remain too few.** Two withholders leave three spare voters, and a lost disk costs a vote too. Even with
even four-minute epochs, `benchmarks/quorum_floor.py` calculates a quorum loss every 19 h, against 627 h for 32 nodes.

| `long_tasks` campaign | Seeds | Failed | Stalls | Worst traffic, in caps |
|---|---|---|---|---|
| `87412a3` | 0 to 119 | 28 | 1 | 2.3 |
| `e20b61c` | 0 to 119 | 20 | 1 | 3.7 |
| The fixes below, nearly final, without concurrent transport changes | 0 to 119 | 15 | 0 | 1.5 |
| `a809c5f` | 0 to 119 | 8 | 0 | 1.9 |
| `a809c5f`, seeds not used in development | 120 to 179 | 3 | 0 | 19.7 |
| `b2cd82c`, with the benchmark's `scale_traffic(config, 16)` | 0 to 119 | 0 | 0 | 0.93 |

## First attempt

Above 60 s per epoch, heartbeats follow each commit, and the leader publishes the body with its block. An operation is
then final in the next block instead of the third. The leader of view 1 publishes its own body, and groups are redrawn
when credit shows that too few members work. These changes stay.

It also let three consecutive `UrgentAttendance` operations evict, and one more node per block. **That was unsafe.** No
signature covers the label, so three hostile leaders could evict two of 16 nodes, where four were needed to evict one.

| Option | Result |
|---|---|
| Three misses | First miss to eviction in 689 s. Calculated quorum loss every 27 h with 16 nodes, and 1,500 h with 32 |
| Heartbeats sign the urgency | Not built. Three leaders would still suffice in long epochs |
| Four misses; the label adds only room for one departure | **Chosen.** 948 s; 19 h and 627 h |

With 3 of 20 nodes running `evict_honest` and `censor`, no honest node was evicted in 258 epochs. Twenty-seven chains
written by `87412a3`, with 611 blocks and 43 removals, verified to identical states.

## Other causes

Each has a test that fails without its fix, most in `tests/consensus/test_long_epoch_progress.py`. The figures come from
the scenario for that cause. The fixes were not removed one at a time from the benchmark.

| Cause | Fix | Effect |
|---|---|---|
| A needed voter lacked a locked block, and all holders' windows were full. Each timeout certificate stopped the renewal | Release the unused vote reserve after one failed view, and renew after four | No block in 20,000 s before. Now by view 2, or by view 8 with a renewal, which can break P5 |
| A delta that did not spread cost 1.25 epoch latencies, and the empty block after it counted no heartbeats | A deadline of four transfer latencies, view timeouts without the task time, and a body in that block | With 600 s tasks, 1,588 s before and under 900 s now |
| Slow members download their own group's slice too, while 12% of the cap was reserved for control messages that need 1.5% | The exchange may use the difference | With windows 70% full, 1,584 s before and under 660 s now |
| Keepalives grew with the epoch, up to 50 kB of an 81 kB cap | A budget per epoch; beyond it only the three flood sources get them | Under 8 kB per epoch with 600 s tasks |
| A new node waited two latencies before it would vote on a timeout | It waits 0.55 | A bare quorum replaces its leader within two task times |
| A 600 s suspension counted as task time, and raised the latency estimate to 5,000 s | The trainer subtracts it | Seed 13 no longer stalls |
| The chain consumed departures beyond the removal limit without effect | Leaders leave them for the next block | Of four simultaneous departures in eight runs, 24 of 32 were lost, and 21 in short epochs. Now none. Single ones always arrived |
| A slow voter withheld the `Presence` that cancels its eviction until it reached the tip | It may trail by two epochs | With a fifth of 20 nodes ten times slower, 4 evictions in 18 h instead of 13. `87412a3` had none in 9 h |

## What failed

| Attempt | Result |
|---|---|
| Serve joiners only what the fullest recent window left | Registration at 16 nodes took 5,274 s, and the registry shrank |
| Lower the estimate after a suspended task | Running timers kept their deadlines, so the epoch took 3,419 s |
| Against duplicates under delay, count abandoned transfers longer, or remember jitter longer | All six seeds still broke P5 |
| Wait 16 s instead of 4 s before replacing a source that made an offer | Fixed four of four seeds with the large cap. Marked repairs (`1df3b34`) fixed them too, and then it gained no time: 304 s per epoch against 300 s |

## Left open

- With the 81 kB cap and uneven hosts, transfers can fill the windows before a quorum holds the delta. Retries then
  exceed the cap, or a node renews without a pause. Seeds 23, 38, 50, 53, 65, 95, 103 and 110 fail, and pass with the large
  cap. Not all were traced, nor were 153 and 171. In seed 65, three nodes were also still behind or unregistered at the end.
- In seed 158, `drain_servers` sends requests at a fixed rate, which the checker does not count as a flood. They and their
  headers made up about 60 kB of the first violation. The worst window, 19.7 caps, and an epoch of 5,428 s were not traced.
- A group that falls below its threshold is still awaited for 0.9 epoch latencies, because it may only be slow.
