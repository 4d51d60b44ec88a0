# The operator guide's mesh

Four founders and a volunteer form one group, so no slice travels unless a node that does not train needs it.

## A volunteer that could not keep up

A volunteer with `--uplink 10Mbit` fell 19 epochs behind. The wrong guess was that its rate shortened the transport's
timeouts: in the simulator, lag and credit were the same at the planned rate. There were two other causes.

| Design | Result |
|---|---|
| One slice per epoch, and epochs paced at its transfer time | One source never delivers faster than the chain grows. Simulated: up to 5 epochs behind without any fault, and 0 to 4 credits in 100 epochs |
| The slice in four parts, which different sources send at once | Simulated: 56 to 65 credits with tasks of up to 8 s. On real processes, an outbound-only volunteer still resynced every four epochs, and had no credit at epoch 41 |
| Paced epochs also spaced evenly (chosen) | Real processes, one run: no resync after epoch 12, and 24 of 24 possible credits at epoch 59 |

Pacing counted from the start of each of the two epochs in flight, so epochs ended in pairs: after 26 s, then after
1.5 s. A node that was late for the first of a pair was at once two epochs behind, and its resync ended too late for the
offers of the next pair. The simulator shows this only for some join times, and it recovers there within 20 epochs.

## The task size

With 16k tokens, a core was idle for about 95% of an epoch. `loom init` therefore derives the task from the link time.

| Source of the speed | Assessment |
|---|---|
| A measurement during `loom init` | Not built. The operator's machine need not train, and the same file would give different plans |
| A constant per parameter, which `node_tokens_per_second` replaces | Chosen. Tasks took 8 to 12 s of a 13.3 s epoch on a loaded core with VNNI, but 28 s with AVX2 alone |

`loom doctor` first timed epoch 1, whose ranks are low, and reported 5.9 s for those tasks. It times the final ranks.
Test scenarios keep 16k tokens, because their nodes share cores.
