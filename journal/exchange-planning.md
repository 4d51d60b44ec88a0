# The payload that the byte table leaves

## Problem

Release 0.3.0 budgeted one imaginary node that merged, relayed, aggregated votes and received a leader's submissions, with estimates
of its own. It kept nothing for failed views, accepted payloads that broke the cap, and refused the stand-in from 2,000 nodes. The vote
tree, the broadcast and credit have since replaced all that it estimated.

## Decision

The planner sums `chain/byte_table.py`, from which nodes also take their reserve, for the heavy roles and the mean node (`chain/role_windows.py`).
The levels are those of `network/budget.py`. A heavy role must be able to download with its reserve free. Others upload in its place,
so the mean node must fit its uploads below the whole reserve. The genesis no longer stores the sums.

The stand-in, with a limit of 77.3 kB (calculated):

| Nodes | Benchmark's payload | Fullest window | Largest payload; before |
|---|---|---|---|
| 8, trusted | 16 kB | 76 kB, most uploads | |
| 64 | 8 kB | 59 kB, upper aggregator | |
| 512 | 6 kB | 71 kB, aggregator that merges | 9.3 kB; 11.6 kB by the sum, and less by a second check |
| 4,000 | 6 kB | 73 kB, aggregator that merges | 7.7 kB; none |

The goal of 8 kB at 4,000 nodes is missed by 250 bytes of payload. The topologies of all scenarios stayed as they were. Caps below 45 kB get
smaller payloads, since the reserve takes up to 38% of them.

## The table against the simulator

Sent plus received by the mean node, in kB. One run each of `benchmark-64` (30 epochs) and `benchmark-512` (18), with seed 2. The table's
figures leave out the reserve, catch-up and the allowance for repairs. The simulated rows are twice the bytes sent.

| Purpose | 64 nodes: table | Simulated | 512 nodes: table | Simulated |
|---|---|---|---|---|
| Parts | 14.2 | 16.0 | 16.3 | 15.9 |
| Votes and heartbeats | 3.2 | 2.3 | 3.2 | 2.3 |
| All other messages and paths | 8.4 | 7.4 | 14.1 | 12.7 |
| Total | 25.8 | 25.7 | 33.5 | 30.9 |
| Worst window; the table's with its reserve | 59 | 61 | 71 | 78 |

**The sums are no bound on a window.** Credit lets a fast node upload and prefetch beyond its row: the 78 kB had 42 kB of parts, while the
pipeline filled. The cap holds by credit, and the table says only whether healthy epochs fit without it. No run checked the sums at 4,000 nodes.

## Options

| Option | Result |
|---|---|
| One worst node with every duty | The root's bitmaps were counted in both directions, and aggregators do not relay. Its fixed bytes and reserve alone were 79 kB at 4,000 nodes |
| An upper aggregator must merge too | At 4,000 nodes, 6 kB fitted by 2 bytes, and only with 7 slices instead of 4. About 30 nodes have that role, and a group needs under half of its members |
| Half-full bodies | 1.4 kB at 512 nodes, against about 2.6 kB simulated. Each operation travels alone, with its own header |
| A search over topologies for one that fits | It accepted 12 kB at 512 nodes, with 500 spare bytes, and moved 8 kB there to two rounds |
| 4 slices instead of 7 at 512 nodes | Simulated: 13.0 s against 13.1, and 2 kB less sent. But the worst window was 99% of the cap, against 96% |
| Two rounds at 512 nodes | 13.8 s, with a worst window of 90% |
| Halve the payload among outbound-only nodes, as before | It also halved that of the 1.3B run, for 4 kB of paths and votes. The limit now falls by at most 4 kB |

**Open:** every node now keeps the busiest role's reserve, but the sums still give each role its own. With the larger reserve, the fullest
windows are 64 kB at 64 nodes, 72 at 512 and 76 at 4,000 with 6 kB, so those fit. But 7 kB at 4,000 nodes needs 79, and eight trusted nodes 81.

A public node can be both an aggregator and a collector, which adds 9 kB at 4,000 nodes and is in no row. Credit then refuses some of
its votes or parts, and the second collector serves.

## Release 0.3.0

Simulated with tasks of 6 to 10 s. Rows up to 128 nodes have three seeds of 65 to 160 epochs, and the others one or two of 14 to 45.

| Nodes | Groups | Payload | Roofline | Forecast | Median | Windows above the cap |
|---|---|---|---|---|---|---|
| 64 | 3 | 8 kB | 4.5 s | 9.0 s | 10.8 to 11.3 s | In failed rounds |
| 64 | 3 | 11.9 kB | 6.1 s | 12.3 s | 11.9 to 12.6 s | In failed rounds |
| 128 | 4 | 11.9 kB | 6.6 s | 13.2 s | 11.1 to 12.2 s | None |
| 128, `uneven-128.toml` | 4 | 11.9 kB | 6.6 s | 13.2 s | 13.2 to 15.5 s | 2, in failed views |
| 512 | 12 | 4 kB | 3.9 s | 10.7 s | 11 s | 1, in failed views |
| 512 | 12 | 6 kB | 5.1 s | 12.6 s | 13 to 14 s | None |
| 512 | 12 | 8 kB | 6.2 s | 14.1 s | 17 s | 2, at the start |
| 512 | 12 | 12 kB | 8.5 s | 17.7 s | 25 s | Over 40 |
| 1,400 | 30 | 4 kB | 4.5 s | 14.1 s | 16.6 s | None |
| 4,000 | 64 | 3 kB | 4.6 s | 17.6 s | 24 s | In every epoch from 5 to 10 |

One run of `uneven-128.toml` on real processes kept P1 to P6, with epochs of 1.9 rooflines. The forecast's factors come from these runs:
uplinks are half used, and an epoch's transfers take three rooflines. Leaving 220 bytes for each parent and child of a merger lowered the
default payload from 8.7 to 6.3 kB at 512 nodes.

## The default plans

Calculated, without a `mesh.final_epoch`. At 4,000 nodes the 1M model can have up to 7.7 kB, but a payload above 6 kB leaves little room for failed views.

| Nodes | Groups | Rounds | Default payload of the 1M model |
|---|---|---|---|
| 64 | 3 | None: every node receives all sketches | 7.9 kB |
| 256 | 9 | One: each slice has one merging group, whose result is a part of the delta | 7.4 kB |
| 512 | 13 | One | 5.1 kB |
| 4,000 | 64 | Two: rows of groups are merged first, then their results | 3.0 kB |
