# The default payload, and the forecast of `loom plan`

## Problem

`loom plan` printed only the roofline, the time that a typical uplink needs for an average node's bytes. Epochs take two
to five times as long. The planner also filled the traffic cap with parts, and left nothing for paths and repairs.

## Measurements

Simulated, on the 1M model with the links, attackers and churn of `scenarios/benchmark-*.toml`, at depth 3. Medians
leave out the first six epochs. Rows up to 128 nodes have three seeds of 65 to 160 epochs. The others have one or two
seeds of 14 to 45 epochs, which is too short to show that the cap holds.

| Nodes | Groups | Payload | Task | Roofline | Forecast | Median | Windows above the cap |
|---|---|---|---|---|---|---|---|
| 64 | 3 | 8 kB | 8 s | 4.5 s | 9.0 s | 10.8 to 11.3 s | In failed rounds |
| 64 | 3 | 11.9 kB | 8 s | 6.1 s | 12.3 s | 11.9 to 12.6 s | In failed rounds |
| 128 | 4 | 11.9 kB | 6 s | 6.6 s | 13.2 s | 11.1 to 12.2 s | None |
| 128, `uneven-128.toml` | 4 | 11.9 kB | 6 s | 6.6 s | 13.2 s | 13.2 to 15.5 s | 2, in failed views |
| 512 | 12 | 4 kB | 7 s | 3.9 s | 10.7 s | 11 s | 1, in failed views |
| 512 | 12 | 6 kB | 8 s | 5.1 s | 12.6 s | 13 to 14 s | None |
| 512 | 12 | 8 kB | 8 s | 6.2 s | 14.1 s | 17 s | 2, at the start |
| 512 | 12 | 12 kB | 8 s | 8.5 s | 17.7 s | 25 s | Over 40 |
| 1,400 | 30 | 4 kB | 10 s | 4.5 s | 14.1 s | 16.6 s | None |
| 4,000 | 64 | 3 kB | 10 s | 4.6 s | 17.6 s | 24 s | In every epoch from 5 to 10 |

One run of `scenarios/uneven-128.toml` on real processes (120 epochs, one 8-core machine, time compression 2) kept P1 to P6
and merged every update. Scaled to true time, its median epoch took 13.8 s, which is 1.9 times the report's roofline.

## Decisions

The forecast is the largest of several bounds. Uplinks are assumed half used. An epoch's transfers take three roofline
times, and share two epochs with its attestations and votes. Both factors were fitted to runs of 64 and 512 nodes, so
only the other rows test them. The forecast is too low near the cap, where pushes wait for the next window, and from
1,400 nodes. It ignores slow machines.

The default payload leaves 220 bytes for each parent and child of a merger. That lowered it from 8.7 to 6.3 kB at 512
nodes.

At 4,000 nodes the payload is no longer the limit. The two vote phases take about 15 s, a body of 2.8 kB is as large as the
payload, and the leader receives 17 to 30 kB of submissions.
