# The task and the payload for the least time to a loss

## Problem

The defaults were made for the stand-in. At 1.3B, a task lasted 2 s of a 6 s epoch, a node used a tenth of the cap, and `loom plan`
forecast 9.3B tokens a day for 4,000 nodes and 0.9B for 300. With a BPE vocabulary at 3M parameters, four times that payload per
parameter had doubled `S`. The forecast counted tokens, so it could not weigh a longer task against a smaller payload per token.

## The learner's model

With `G` groups, `t` tokens per task, and `D` tokens that one tuned node needs for the loss, the mesh needs this multiple of `D`:

    (1.1 + 0.335 sqrt(G) + 0.09 G t / sqrt(D)) * (1 + 2.8 kB / payload) / (1 + 2.8 kB / 8 kB)

Payloads are scaled to the 1M model by the parameter count. The batch term is the fit of [the 64-group runs](learner-tuning.md). The
group term and the payload factor come from runs of 1,000 epochs, whose elasticities are 0.74 and 0.70 for doubled groups, and 0.33 and 0.20 for
doubled payloads. All runs have no network; `S` is per task token.

| Groups, payload, task tokens, epochs | Measured `S` | Model |
|---|---|---|
| 3; 4, 8 and 16 kB; 2,560; 1,000 | 1.16, 1.45, 1.68 | 1.14, 1.47, 1.71 |
| 6, 8 kB, 2,560, 1,000 | 2.43 | 2.42 |
| 12, 8 kB, 3,072, 1,200 | 3.81 | 3.81 |
| 64, 8 kB; 512 and 1,600, or 3,200 and 620 | 14.0, 7.55 | 13.8, 7.49 |
| Not fitted: 3, 8 kB, 5,120, 500 | 1.32 | 1.23 |
| Not fitted: 12, 12 kB, 3,072, 1,200; 12, 4 kB, 2,048, 2,400 | 4.44, 3.31 | 4.26, 3.39 |
| Not fitted: 64, 12 kB, 3,200, 620; 64, 4 kB, 2,560, 900 | 8.94, 5.78 | 8.59, 6.50 |
| **Not fitted: 16, 16 kB, 80,640, 290** | **2.25** | **1.0** |

It understates what the payload gains with many groups, and overstates the cost of very large tasks. So it errs towards small payloads
and short tasks, and the search lowers a payload only under a daily limit. **Extrapolated** for the 1.3B run: 1,300 times the parameters,
6,000 times `D`, 94 groups, a BPE vocabulary, and one local step.

**Eras.** Those runs had eras of 256 epochs or more, so the forecast was 4 to 14% too optimistic for the default of 128. The multiple now has the factor
`1 + 0.2 B / (payload per parameter * era epochs)`, relative to its value at 256. That constant was fitted on these runs with eras of 128. It adds 5% to the days below,
and a fifth under a daily limit.

| Groups, payload, task tokens, epochs | Measured `S` | Model before | After |
|---|---|---|---|
| 4, 8 kB, 2,048, 640 | 1.65 | 1.76 | 1.62 |
| 12, 12 kB, 3,072, 1,200 | 4.10 | 4.22 | 3.97 |
| 20, 6 kB, 3,328, 384 | 2.84 | 3.21 | 2.87 |
| 64, 6 kB, 3,328, 840 | 6.13 | 7.00 | 6.27 |

## Decision

`loom init` tries payloads and least task durations on a geometric grid, forecasts each pair, and stores its choice as
`mesh.max_payload_bytes` and `min_task_seconds`. Eras then need only the byte table, and no power function enters the chain's rules.
The optimum is flat, so within 3% of it the defaults win, and then the least traffic. Payloads stop where a GPU node would need 13 GB.

Calculated for 4,000 nodes of 5,000 tokens/s and 20 Mbit/s. The fixed work is 1.7 s of copies, 1.1 s of rotations, and 0.05 s per MB of payload.

| Choice | Groups | Payload | Epoch | Tokens a day | Days to the target | Typical GB a day |
|---|---|---|---|---|---|---|
| Neither: tasks of six times the time for a delta | 94 | 5 MB | 12 s | 30.0B | 23.7 | 77 |
| The payload alone | 94 | 18.8 MB | 16 s | 30.2B | 17.4 | 216 |
| Both, with the speed stated | 94 | 15.9 MB | 19 s | 32.5B | 18.0 | 149 |
| **Both, by default** | 94 | 18.8 MB | 27 s | 34.6B | 19.1 | 125 |
| The same with 64 groups | 64 | 18.8 MB | 29 s | 23.9B | 22.6 | 117 |
| 300 nodes: neither; both | 10 | 5; 20.9 MB | 12; 59 s | 3.2B; 4.0B | 92; 64 | 68; 57 |

**Most of the gain in tokens a day is not the search's.** It comes from [more groups](scheduled-draws.md), [the floor under the task](task-sizes.md) and
less fixed work. The search gains a fifth to a third of the time. Tokens a day mislead: a daily limit of 30 GB raises them to 39B, and the time to 52 days.
By default the choice is made for a GPU of 3,050 tokens/s, which costs nodes of 5,000 about 6%. With the earlier fixed work of 6 s, the
stated speed gave only 28.9B.

## The forecast against meshes

| Mesh | Forecast: epoch, tokens/s | Measured |
|---|---|---|
| Real processes: 16 nodes, 10.6M parameters with BPE, 163 kbit/s, 2 groups, the derived task and payload; epochs 5 to 14 | 45.6 s, 776 | 50.9 s, 694 |
| The same, trusted: 16 groups, 156 kB, limited by the links; epochs 5 to 36 | 15.6 s, 887 | 17.2 s, 936 |
| Simulated: 64 nodes on home links, 10.6M parameters, 16 groups in two rounds, 106 kB; epochs 12 to 26 | 12.4 s, 14,900 | 10.0 s, 13,700 |
| Simulated: `benchmark-64`, 30 epochs | 9.9 s | 9.9 s |
| Simulated: `benchmark-512`, epochs 7 to 18; with two rounds | 13.8 s for one round | 13.1 s; 13.8 s |

Each real mesh ran once, on three shared cores at an emulated speed, and kept P1 to P6. With their first four epochs they had 597 and 858
tokens/s. The benchmarks' rows are no test: the delay that parts add to the vote phases was refitted to them, from 1.6 to 1.1 rooflines. It does not
limit the other rows. Nothing ran at 1.3B or on a GPU, and the emulated speed hides the fixed work. The forecast of 22 s for the stand-in
at 4,000 nodes is unchecked.

## Tasks cannot collapse

A declared speed includes the task's fixed work, so sizes converge to `speed * (duration - fixed work)`. The duration is at least
`min_task_seconds` and six times a leader's time for a delta, and a size is at least an eighth of the configured one. Iterating the rule
for the 1.3B run leaves at least 5 sequences, even if the fixed work is twice the duration.

## What failed

- **A payload that the chain derives from `task_seconds`.** The first guess of the duration derives from the payload, and it would have changed
  the plans of small meshes with long tasks. Not built.
- **Constant elasticities.** The payload's (0.2 to 0.33) exceeds the epoch's (0.14), so the best epoch would be as long as the cap allows at any group count.
  The batch term gives 64 groups an elasticity of 0.55, and three groups the measured one.

## The forecast of protocol 3

Calculated by `loom plan`. A node needs 118 GB of disk for 100B tokens among 4,000 nodes, and 288 GB among 300.

| 1.3B, 5,000 tokens/s, `uplink_bits_per_second = 20_000_000` | Groups | Payload | Epoch | Tokens a day | With uneven speeds | Days to the target | GB a day: typical, busiest |
|---|---|---|---|---|---|---|---|
| 300 nodes | 10 | 21 MB | 59 s | 4.0B | 2.8B | 67 | 57, 128 |
| 4,000 nodes | 94 | 19 MB | 27 s | 35B | 25B | 20 | 125, 278 |
| The same, with `node_tokens_per_second` | 94 | 16 MB | 19 s | 33B | 25B | 19 | 149, 374 |
| With a `daily_traffic_bytes` of 100 GB | 94 | 10 MB | 57 s | 38B | 27B | 33 | 33, 98 |
| With one of 30 GB | 94 | 5 MB | 94 s | 39B | 28B | 63 | 10, 30 |
