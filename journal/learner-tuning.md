# One learner for every task size

## Problem

The learner of `ed5b38b` trained in a small subspace, and two groups beat sixteen. (That commit has its code, its
`experiments/` and the benchmarks that older entries name.) Two floating-point prototypes scaled, each in one regime. One
sent whitened gradient sums and diverged with 80,000-token tasks. The other kept private replicas and was weak with small
tasks. Neither was exact, and the second had unbounded history.

## Method

All training is real and has no network. Tuning used the `tune` corpus and seeds 0 and 1. Proxies had two layers:
**small** is width 128, 12 groups, 3,072 tokens, 400 epochs; **large** is width 64, 16 groups, 18,432 tokens, 160 epochs.
Noise is about 0.0015 on the first and 0.005 on the second. On small, 0.0013 is about 1% of `S`. About 600 runs changed one
setting, or 9 to 22 at once with a regression. The exponents of the rule were then set by hand.

## What unified the regimes

The first prototype's offset only decayed. Now a coefficient leaves the offset when the base includes the epoch that sent
it, whether or not the sketch was merged. The offset is then the group's unmerged work, as in the replica prototype, and it
can be larger. Large tasks differ only in continuous settings: more of the sketch comes from the offset, and the error decays
faster.

| Change, alone unless stated | Small | Large |
|---|---|---|
| Start: the first prototype's settings, exact arithmetic | 1.171 | Best of 23 random settings: 1.330 |
| Local rate times 1.6 | -0.006 | |
| Clear the offset on arrival, instead of decaying it | -0.003 | |
| Subtract what was sent, instead of clearing | -0.003 | |
| 15% more bytes, which [the trellis](learner-quantizer.md) is worth | -0.007 | |
| Offset window of 64 epochs instead of 32 | -0.003 | -0.005 |
| Error window of 128 instead of 64, at 2.5% density | -0.002 | |
| 60% of the sketch from the offset (50% on small) | +0.001 | -0.014 |
| No local momentum | +0.001 | +0.007 to +0.014 |
| One local step instead of three | +0.009 | |
| Depth 2 instead of 3 | -0.011 | |
| No era reset, instead of one every 128 epochs | -0.004 to -0.007 | |
| 8-bit private state | 0.000 | |
| Weights on a grid of a quarter of a step; of 0.6 | 0.000; +0.002 | |
| **All, retuned** | **1.149** | **1.297** |
| Prototype, without era resets | 1.161 | 1.263; 1.280 without its shared first epochs |

The error window was raised mainly for 4 kB payloads, whose mean period is near 90 epochs. That gain was not measured alone.

## What failed

- **One array as both offset and error.** It halves the memory, but each reset then discards unsent work: +0.020 with a window of
  32, and +0.006 with 64.
- **Steps proportional to the delta**, as in the replica prototype. I expected them to gain from coherent gradients. They
  oscillate: +0.02 at best with 12 groups, and +0.24 with 64.
- **Nothing gained:** 15-bit rotations, Adam's variance per coefficient, more local steps, a warm-up of the local rate, and a
  shared batch every second step.
- **Short proxies mislead.** They preferred strong damping and fast decay, and the full 12-group run the opposite (0.003 each).
- **The first rule failed at three edges.** A payload that sent everything reached 2.12 where 6 kB reached 1.80, until the shared
  rate fell with density (1.65). Four groups in a direct exchange were worse than two (1.275, 1.263) at 1.65 bits a coefficient,
  and better at 1 bit (1.236). The 10M model reached 0.977, against 0.941 at 0.65 times the rates, so rates now fall as
  `parameters ** -0.25`. That last choice used the `report` corpus.

## Results

`python -m benchmarks.learner_speedup`, `report` corpus, seeds 1 to 3, defaults, depth 3, 2% of sketches missing, eras of 256.
`S` is per task token. The prototype ran on the same corpus, without era resets.

| Groups, payload, task tokens, epochs | `S` by seed | Prototype |
|---|---|---|
| 64, 8 kB, 512, 1,600 | 14.0, 13.7, 13.2 | 15.0 |
| 12, 12 kB, 3,072, 1,200, eras of 128 | 4.09, 4.03, 4.10 | |
| The same without era resets | 4.41, 4.43, 4.48 | 4.2 |
| 12, 8 kB, 3,072, 1,200 | 3.81 | |
| 12, 4 kB, 2,048, 2,400 | 3.31 | |
| 64, 8 kB, 3,200, 620 | 7.31, 7.26, 7.51 | 6.6 (two seeds) |
| 64, 12 kB, 3,200, 620 | 8.94 | |
| 64, 4 kB, 2,560, 900 | 5.78 | |
| 16, 16 kB, 80,640, 290; depth 2, one era, none missing | 2.12, 2.27; the third did not finish | On another corpus: 2.2 with 48 epochs of history, 2.7 with all |

| Loss by group count; 8 kB, 250 epochs, seed 1 | 1 | 2 | 3 | 4 | 8 | 16 | 32 | 64 |
|---|---|---|---|---|---|---|---|---|
| Code | 1.327 | 1.260 | 1.242 | 1.238 | 1.174 | 1.134 | 1.107 | 1.084 |
| Synthetic | 0.705 | 0.658 | 0.645 | 0.639 | 0.592 | 0.565 | 0.550 | 0.537 |

**10M.** With 16 groups, 200 epochs of 3,072 tokens and equal density, `S` is about 3.8 (loss 0.9425), against 3.25 for the 1M
model. This is one seed. Its reference is extrapolated from SOAP's 1.048 and 0.956 after 1M and 2M tokens, the best of three runs
in all, so it flatters the mesh: a reference 0.01 lower gives 3.5.

**100M, BPE with 8,192 tokens.** With 8 groups and 150 epochs of 2,048 tokens, the loss fell at each of ten evaluations, to 4.53.
An earlier rule with three times the rates was stable too and reached 3.89. So the size exponent, or the rates of a large
vocabulary, need tuning.

**Projection, not a measurement.** Let `x` be all groups' tokens per epoch over the root of one node's tokens. The two 64-group
runs at 8 kB give `groups / S = 3.8 + 0.09 x`. The 1.3B run on 100B tokens has `x = 6`, so `S = 15`, or 12 at its density of 1.3%.
If each tenfold size gains the 10M run's 18%, `S` is about 20. That misses the aim of 30.

## A second round, for 12 groups and 8 kB

About 120 runs on a two-layer proxy: 12 groups, 1,000 epochs of 2,048 tokens, the density of 8 kB. Its loss is 1.100 with a noise
of 0.002, and 0.001 is about 1% of `S`.

| Change alone, one seed | Loss |
|---|---|
| **Weight decay in proportion to the schedule** | -0.006 |
| **A local rate that falls faster** | -0.002 |
| **Basis entries four times as coarse**, which is 2 bits less for each in a download | -0.001 |
| Payload of 4, 6 or 12 kB | +0.031, +0.006, -0.013 |
| 8 or 16 groups | +0.014, -0.013 |
| Tasks of 6, 12 or 16 s instead of 8, at equal bytes per second | +0.002, -0.005, +0.001 |
| Eras of 128 epochs instead of 256; no reset | +0.007; -0.005 |
| Depth 2 or 4 | -0.006, +0.001 |
| 2.5 times the bits in sketches, in the delta, or in both | -0.008, -0.014, -0.018 |
| Error feedback of the quantizer. It would couple all coefficients, so that no replay could start in mid-era | -0.003 |
| Five local steps instead of two, for about a third more time | -0.004 |
| Bases on the hidden axes | -0.003 |

A regression over 27 settings in 40 runs then moved the rates of four roles and the schedule's shape. It also showed that a much
smaller checkpoint is not free: a weight grid of one step instead of half costs 0.006, and bases another four times as coarse 0.005.

We expected 7% from all of it, and the full model gained 1 to 6%:

| Groups, payload, task tokens, epochs | `S` before | After |
|---|---|---|
| 12, 8 kB, 2,560, 1,000; `tune` corpus | 3.76, 3.82 | 3.94, 3.93 |
| 64, 8 kB, 512, 1,600 | 14.0, 13.7, 13.2 | 14.2, 13.8, 13.9 |
| 64, 8 kB, 3,200, 620 | 7.31, 7.26, 7.51 | 7.60, 7.57, 7.50 |
| 12, 12 kB, 3,072, 1,200, eras of 128 | 4.09, 4.03, 4.10 | 4.10, 4.05, 4.21 |
| 16, 16 kB, 80,640, 290 | 2.12 | 2.25 |

The loss still falls with each count from 1 to 64 groups, on both datasets (one seed).
The 10M run ends at 0.9405. Over three paired seeds, [the six attacks](learner-robust-averaging.md) cost 0.9 to 1.8% of the loss, and
modelled churn 0.6%.

## A third round, for eras of 128 and 6 kB

I expected [the resets](era-resets.md) to have moved the optimum towards more coefficients with fewer bits. They had not, and no default changed.
Two factorial designs of eight runs each used the 1M model with 20 groups and 384 epochs of 3,328 tokens. The defaults reach 1.0859, and no
run was below 1.0850. An effect has a noise of about 0.0015, which is 1.5% of `S`.

| Change | Loss |
|---|---|
| 0.72, or 1.25, times the bits of a coefficient | +0.007; +0.004 |
| Shared rate times 1.3, or 0.82 | +0.002; +0.003 |
| Local rate times 1.35 | +0.001 |
| 65%, or 5%, of the sketch from the offset, instead of 30% | +0.003; +0.001 |
| Period exponent of 0.5 instead of 0.3; of 0.7 instead of 0.5 | -0.003, and -0.001 alone; +0.001 |
| Frequency exponent of 0.18; twice the decay; 1.7 times the lead; twice the damping variance; all of a sent offset removed | Within 0.001 each |

A proxy of width 64 with 32 groups had preferred fewer bits, by 0.006, and so misled again.

**The epochs for a loss.** With 64 groups, 6 kB and tasks of 3,328 tokens, 840 epochs end at 0.9683 (`S` = 6.13), so 0.97 needs 820. By
[the model](time-to-loss.md), that count varies with the task's size to the power -0.45, and about as much with the payload. It predicts 780
epochs for 3,712 tokens. A second seed with such tasks of uneven sizes, 4% of the sketches missing and a further reset of each group per 512 epochs
ended at 0.9635 after 800 (`S` = 6.35), which is 720 for 0.97. So seeds differ by more than those faults cost.

## Rates for a large vocabulary

A tuned single node with 8,192 BPE tokens gives its output layer twice the steps of its other layers, and the byte model's rates gave it 1.15 times.
The rates of the embedding and the output layer now grow as `(vocabulary / 256) ** 0.15`, which is 1.7 here. The corpus has 4.8M tokens of `tune`.
**3M** has width 128, 8 groups, 30 kB and 256 epochs. **8M** has width 256, 6 groups, 100 kB and 200 epochs, and ran after the choice. Tasks have 1,792 tokens.
For one node, twice the tokens lower the loss by about 0.34, so 0.01 is 2% of `S`.

| Rates | 3M | 3M, second seed | 8M |
|---|---|---|---|
| Before | 3.370 | 3.374 | 3.308 |
| All times 1.4 | 3.359 | | 3.283 |
| Output layer times 2.5 (3M) or 1.7 (8M) | 3.360 | | 3.256 |
| **Output layer and embedding times 1.7** (the first cell: embedding times 2) | **3.348** | **3.339** | **3.249** |
| Both times 2.8 | | | 3.255 |
| Both times 1.7, and then all times 1.3 | | | 3.253 |

A third of the density for both matrices cost 0.02. A quarter more bits for each coefficient gained 0.02 and 0.01, but loses on bytes. These models are mostly vocabulary and the
1.3B model is not, so that was left. **Not measured:** other vocabulary sizes, tied embeddings (whose rate stays), long runs and models above 8M.

## Precision of the products at 100M

BPE, two groups, 80 epochs of 3,072 tokens, two seeds, before the second round. At the default rates, 15 bits in all rotations and
factors gain less than the seeds differ. At twice the rates, which is too high here, they gain 1.7%.

| Loss | 8 bits | 15 bits |
|---|---|---|
| Default rates | 4.160, 4.171 | 4.157, 4.170 |
| Twice the rates | 4.467, 4.548 | 4.400, 4.460 |

## Five real epochs at 1.3B

Three 8-core machines without a GPU, three groups, two gossip rounds, tasks of 2,048 tokens, and pacers at 20 Mbit/s
(`benchmarks.gpu_mesh`). All finalized equal hashes in view 0, with at most 17 MB per epoch and 26 to 27 GB of memory. The epochs took
485, 182, 122, 117 and 91 s. Most of that is the factors' products, which a GPU would do: 282 to 359 s at first, then 52 to 106 s in
each early step. Some merges waited as long as those. Nodes wrongly reported "too few volunteers answer" in two long epochs.

## Work per epoch at 1.3B

`python -m benchmarks.epoch_work`, 8 EPYC threads, without training and products.

| Seconds | Sketch | Merge | Factors | Apply | Hash | Total | Products |
|---|---|---|---|---|---|---|---|
| Two local steps, scalar Viterbi search | 4.6 | 1.1 | 0.5 | 2.1 | 0.6 | 9.0 | 14.5% |
| One step, sampled RMS, SIMD search, parallel decoding | 1.9 | 0.2 | 0.4 | 1.9 | 0.5 | 4.8 | 9.1% |
| The same on two 8-core virtual machines | 2.2 | 0.3 | 0.6 | 2.2 | 0.7 | 5.6, 6.1 | |

The aim was 4 s. The passes move about 60 GB (counted), which is 1.5 s at an assumed 40 GB/s. They take 17 to 25 core-seconds, but
keep only four of the eight threads busy, probably because NumPy's `bincount` and gathers hold the GIL. Turning off `mmap` in
the allocator gained nothing. A fused kernel for the selected coefficients comes next.

Two further steps kept every bit. Reused temporaries, sums by key in a kernel, and finishing each matrix during the backward pass
took the first machine from 4.8 to 3.9 s: `munmap` and `bincount` had held the GIL. Gathers in kernels and overlapping hash batches
gave 3.7 s. Fifteen runs on five virtual machines took 3.7 to 4.9 s, with a median of 3.98; seven exceeded 4 s. They use 16 to 20
core-seconds, so half of the time is still idle, probably in part because each vocabulary matrix is one job.

For the 1M model, a node's epoch takes about 0.1 s of one idle core: 46 ms of gradients, 36 ms for the rest of the task (mostly
Python dispatch), 11 ms to apply, 4 ms of factors and 2.5 ms to hash.
On a full machine, a task of 3,328 tokens takes 137 ms, a delta 18 ms and the factors 8 ms. The training kernels are about 55% of the task, and no other function has over 7%.

## The defaults of protocol 3

`python -m benchmarks.learner_speedup` trains the 1M model on code with the defaults, without a network. `S` is the
tokens that [one tuned node](../docs/performance.md) needs for the same loss, over the tokens of one group's tasks. It is the
speed-up only if tasks fill their epochs. Rows with eras of 128, the default, have one seed and the tuning corpus. The others have one to three seeds.

| Node speed | Groups | Task tokens | Payload | Era | Epochs | Loss | `S` |
|---|---|---|---|---|---|---|---|
| 32 tokens/s | 64 | 512 | 8 kB | 256 | 1,600 | 0.995 | 14.0 |
| 256 | 4 | 2,048 | 8 kB | 128 | 640 | 1.138 | 1.65 |
| 256 | 12 | 2,560 | 8 kB | 256 | 1,000 | 1.006 | 3.9 |
| 256 | 20 | 3,328 | 6 kB | 128 | 384 | 1.086 | 2.8 |
| 256 | 64 | 3,328 | 6 kB | 128 | 840 | 0.968 | 6.1 |
| 256 | 64 | 3,200 | 8 kB | 256 | 620 | 0.977 | 7.6 |
| 5,000 | 16 | 80,640 | 16 kB | 256 | 290 | 0.915 | 2.25 |

On a GPU node, the host needs about 90 ns per coefficient of a sketch within a task, and as much for a delta (`benchmarks.epoch_work`). A checkpoint has
3.4 bytes a parameter, and about 1.9 compressed.
