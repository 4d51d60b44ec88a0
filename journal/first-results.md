# Results of the first design

These are the figures of release 0.1, commit `ed5b38b`, which also holds the scripts and pages named here. They showed
that more nodes gave no speed, and led to [a new benchmark](node-speed-benchmark.md) and learner.

The benchmark is the time from the start of the nodes until a finalized checkpoint has a target loss. The targets are the
losses of tuned AdamW after 1M, 4M and 16M tokens; see `docs/baselines.md`.

The mesh's figures are from real node processes. The model has 1,016,960 parameters, so uplinks are 15.6 kbit/s and the
cap is 81,356 bytes. The kernel throttles and counts. Links are even, with a mean latency of 40 ms. "Attack" is 30% churn
an hour, and 10% colluding nodes that are replaced when banned. Of 32 nodes, one withholds, one forges and one
equivocates; in larger meshes, others also censor, copy and try to evict. Churn removes one of 32 nodes every 6 minutes,
so most short runs see no departure.

| Machine, 32 virtual cores | Tokens/s of one node while all train | The baselines' AdamW step, all cores busy |
|---|---|---|
| AMD EPYC Zen 5 | 20,000 to 28,000 | 0.8 ms + 4.9 ms a sequence (the faster of two; the other was 1.6 + 6.3) |
| AMD EPYC Zen 3, without AVX-512 | 7,700 to 11,700 | 8 ms + 14 ms a sequence (median of six; 11.5 to 21.2) |

## Time to target

32 nodes on one machine. Entries are seconds for the seeds 11, 12 and 13. The baselines' times are **simulated**: their
stored runs, retimed with the step time above but not retuned for it. SparseLoCo, the best distributed baseline, has two
peers and no attackers. Ratios use the median under attack.

### One group

**One group is replication, with no parallel gain.** Every node computes the same update, so only votes need to cross the
links, and more nodes add trust but no speed. One node alone is faster. The settings were chosen on the tune datasets.

| Machine | Data | Target | Under attack | Without faults | SparseLoCo | Ratio | One node alone, AdamW | Ratio |
|---|---|---|---|---|---|---|---|---|
| Zen 5 | Code | 1M | 25, 20, 27 | 21, 24 | 59 | 0.42 | 8 | 3.1 |
| Zen 5 | Code | 4M | 62, 51, 56 | not run | 105 | 0.53 | 29 | 1.9 |
| Zen 5 | Code | 16M | 325 | not run | 358 | 0.91 | 179 | 1.8 |
| Zen 5 | Synthetic | 1M | 57, 47, 37 | not run | 96 | 0.49 | 19 | 2.5 |
| Zen 5 | Synthetic | 4M | 134, 169, 181 | not run | 221 | 0.77 | 108 | 1.6 |
| Zen 5 | Synthetic | 16M | not run | not run | 603 | | 352 | |
| Zen 3 | Code | 1M | 50, 53, 76 | 50, 49, 79 | 75 | 0.71 | 29 | 1.8 |
| Zen 3 | Synthetic | 1M | 136, 126, 111 | not run | 127 | 0.99 | 65 | 1.9 |

Every run kept P1 to P6, and the worst node and epoch used 1.66%. Retuning SparseLoCo for these cores could raise the
ratios: against its tuned times on the faster cores of `docs/baselines.md`, the Zen 5 ratios are
0.52, 0.70 and 1.2 on code, and 0.70 and 1.0 on synthetic data.

Zen 5 ran commits `7336276` and `44978da`. Its cores were about 20% slower in the runs without faults and the last two
synthetic 4M runs, one of which overlapped another job. Only the Zen 3 runs, at `9dcf92f`, alternated between the two
conditions. They had the same tasks, which are too long for that machine.

On Zen 5 the median epoch takes 1.6 to 2.7 times the roofline, mostly because a task takes about 1.6 times as long when
all cores are busy. The first task starts about 3 s after the nodes. In the attacked 1M and 4M runs with seed 11, the
first epoch took 20 to 23 s instead of 13 to 16, because views failed.

### Two groups

Two groups train on different batches and exchange sketches. These settings were chosen after seeing results on the
reported datasets.

| Data | Target | Under attack | Without faults | SparseLoCo | Ratio |
|---|---|---|---|---|---|
| Code, Zen 3, commit `0237fca` | 1M | 84, 111, 86; on a second machine 85, 90, 83 | 85, 85, 80 | 75 | 1.1 |
| Code | 1M | 58, 59, 58 | 55, 56, 55 | 47 | 1.2 |
| Code | 4M | 131, 128, 139 | 120, 122, 117 | 80 | 1.6 |
| Code | 16M | no time, 675, no time | not run | 271 | 2.5 |
| Synthetic | 1M | 87, 95, 92 | 83, 91, 86 | 67 | 1.4 |
| Synthetic | 4M | 373, 353, 338 | 260, 342, 258 with the largest payload | 167 | 2.1 |
| Synthetic | 16M | 1,036, 1,031, 912 | not run | 452 | 2.3 |

All rows but the first were **recorded in commit `6882c45` and not repeated**. They ran on four machines at about 31,000
tokens/s a core, against a baseline step of 2 ms + 3.1 ms a sequence. That code renewed the traffic allowance in any
epoch over 42 s. Two runs on code exceeded 2% that way and have no time, and three synthetic runs with the largest
payload were stopped. With the smaller payload, three runs on code ended at 1.227 to 1.235 and missed the 16M target.

SparseLoCo wins because it exchanges every few seconds, and because each peer trains on from its own unsent change,
which P3 forbids.

### Against the first working commit

The 1M target under attack on Zen 3. The tag `baseline` alternated with commit `ee9825d`; both had two groups. The tag's
runs were ended far from the target, so its times are lower bounds. Those marked \* also exceeded 2%.

| Data | `baseline` | Its last loss | Target | `ee9825d` | Ratio of medians |
|---|---|---|---|---|---|
| Code | over 274\*, 267, 304 | 2.16, 2.27, 2.21 | 1.688 | 88, 100, 92 | under 0.34 |
| Synthetic | over 428, 397\*, 424\* | 1.65, 1.59, 1.61 | 0.760 | 159, 187, 157 | under 0.38 |

The one-group runs on Zen 3, which did not alternate with these, give ratios under 0.20 and 0.30.

## Scale

Real code, under attack, 30 epochs, one run each, with tasks of 16,384 tokens. `payload_share` is 1, and 0.8 at 16 nodes.
The last two rows were recorded in the commit given, on other machines, and not repeated.

| Nodes | Commit | Groups | Cores per node | Seconds to 1M target | Final loss | Merged tokens/s | Median / slowest epoch | Roofline | Worst node and epoch | Payload share of bytes |
|---|---|---|---|---|---|---|---|---|---|---|
| 16 | `0237fca` | 2 | 0.5, Zen 3 | 276 | 1.558 | 2,061 | 15.7 / 23.9 s | 12.7 s | 1.50% | 71% |
| 64 | `0237fca` | 2 | 0.375, Zen 3 | 241 | 1.523 | 2,106 | 15.2 / 21.6 s | 13.2 s | 1.82% | 74% |
| 512 | `6882c45` | 4 | 0.094 | 327 | 1.588 | 4,003 | 15.2 / 30.8 s | 13.1 s | 1.77% | 69% |
| 4,000 | `6882c45` | 4 | 0.096 | (434) | 1.591 | 2,833 | 21.0 / 49.8 s | 13.7 s | **2.63%** | 61% |

The 4,000-node run breaks the present P5, so its time does not count. Of its 105,977 node-epochs, 428 were above 80 kB;
the largest, 107 kB, was in a 50 s epoch with a failed view. Later code has run at that size only in the
simulator.

The roofline is the larger of a task's CPU time on an idle machine and an average node's sent bytes over its uplink rate.
On this model two groups learn faster than four; see `docs/learning.md`.
