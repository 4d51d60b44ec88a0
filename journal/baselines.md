# Baselines

## Problem
"Twice as fast as any peer" means something only against tuned rivals. Published settings assume links thousands of
times faster, relative to the processor, than the stand-in's: one kilobyte takes as long as 20,000 tokens.
About 740 runs are in `benchmarks/baselines/results/` of commit `ed5b38b`. Losses below are on `code_tune` with two peers and one seed;
seeds differ by up to 0.04. Times are simulated.

## Targets
Small batches won at every budget. At 16M tokens the best of six settings had the smallest batch and rate of the grid
(1.108, against 1.115 to 1.166), so a wider search might have given a slightly harder target. The targets were frozen
before the mesh got its structured initialization. With that, one node needs 0.2M, 0.7M and 4.5M tokens on code, and
0.45M, 2.7M and 9M on synthetic data. It is not a property of the protocol, so every baseline got it too.

## SparseLoCo
The first attempt missed the first target in 300 s. The tuned method reaches it in 47 s. Each change alone:

| Change | Run length, s | Loss |
|---|---|---|
| Overlap uploads with training, starting from stale shared weights (equal tokens) | 300 | 1.696 to 1.744 |
| Start from shared weights plus half of the peer's unmerged change | 300 | 1.744 to 1.629 |
| The same with 0.3; with 0.7 | 300 | 1.604; 1.775 |
| Outer rate 1 to 1.4 | 300 | 1.629 to 1.555 |
| Outer rate 1.4, 2, 3 | 200 | 1.592, 1.536, 1.487 |
| Residual decay 0.98, 0.92, 0.8 | 200 | 1.593, 1.536, 1.529 |
| 16, 32, 56 rounds | 100 | 1.709, 1.581, 1.677 |
| Two peers to four, with fewer rounds and a larger outer rate | 360 | 1.248 to 1.332 |

The wrong guess was an outer rate of 1. Two top-k messages probably share few indices, so their mean halves each value.
The reported runs use 3.5 to 5.

## DiLoCo
- One round fails (2.26 at 1 bit), and two suffice for the first target (1.39).
- Error feedback hurt with so few rounds: at 1 bit and three rounds, decay 0.5 gave 1.521 and decay 0 gave 1.471.
- Outer rate 1.5 gave 1.471 against 1.538 at 1. Rate 0.7 with momentum 0.5 gave 1.596 against 1.493 (2 bits).
- Five rounds of 1 bit matched three of 2 bits (1.249, 1.245) with fewer bytes. Overlap lost (1.348, with seven rounds).
- One float16 round would take 1,077 s, so an unquantized DiLoCo would be a straw man.

## CHOCO-SGD
Its peers never agree on weights, so the score needed a decision. With small messages the private weights are nearly
independent runs, and the public copies are useless (3.57 after 300 s at 1.3% density). Scoring private weights would
measure one node alone. The table scores the public mean, which needs densities of 16 to 33% and few rounds.

## hivemind
- `hivemind.Optimizer`'s rule, one AdamW step per averaged gradient, did not reach the first target in our port: 1.654
  after 500 rounds at rank 4, or 26,000 s. Averaging the weight change of local steps reached 1.539 in 1,150 s.
- High rank and few rounds won at equal bytes: rank 8 x 12 rounds 1.852, 16 x 6 1.747, 32 x 3 1.681.
- Residual decay 0.9 gave 1.747 and 0.5 gave 1.622. The library has no decay, so the harness keeps the residuals.
- Sweeps used a NumPy port, which needs no torch. Over four rounds its output was within 0.16% of the library's.

## Muon
Muon (4 Newton-Schulz iterations on the layers' matrices, AdamW elsewhere) saves one node 4 to 29% of its tokens, and
its 10 ms a step take that back. With SparseLoCo it lost in all 33 tuning runs. Our guess is that an orthogonalized
change has few large entries, so top-k captures less of it.

| SparseLoCo | AdamW | Muon at AdamW's settings | Best Muon |
|---|---|---|---|
| 56 s | 1.498 | 1.76 to 2.08, by its rate | 1.565 (momentum 0.8, outer rate 3.5, residual decay 0.7) |
| 180 s | 1.154 | | 1.209 (outer rate 2.5) |

With DiLoCo it got one setting of the rates, won on one target of six, and missed the two hardest by 0.02 and 0.001.

The mesh later gained row balancing ([learning-one-group.md](learning-one-group.md)), so the baselines' Muon got it too
(`muon_balance_rows`, without retuning). SparseLoCo's 1.565 and 1.209 became 1.607 and 1.184, still behind AdamW. One node
with 12% fewer tokens reached two of the six targets: synthetic 4M in 70 s instead of 79, and 16M in 274 s instead of 311.
Micro-batches change nothing here, because the time model already charges every batch size the cost per sequence of a small one.

## Other speeds and node counts
- We first restated the runs for a slower core without retuning, which flattered the mesh. Early SparseLoCo is bound by
  its link: on a core 6.5 times slower it needs 81 s instead of 47, about what retiming gave for one 1.7 times slower.
- When 32 nodes need the checkpoint, two peers' messages halve the useful link rate. One peer that streams its own
  top-k changes is faster, though it is hardly distributed training.
- More peers add upload time and barely lower the loss. Seconds and loss at 400,000 tokens per peer, with the two-peer settings:

| Method | 2 peers | 4 | 16 | 64 |
|---|---|---|---|---|
| SparseLoCo | 47; 1.82 | 140; 1.80 | 699; 1.78 | 2,932; 1.77 |
| DiLoCo | 155; 1.52 | 226; 1.51 | 280; 1.49 | 293; 1.49 |
| CHOCO-SGD | 164; 1.65 | 316; 1.65 | 316; 1.65 | 316; 1.66 |
| PowerSGD (port) | 565; 1.67 | 868; 1.66 | 1,442; 1.63 | not run |

## Not tried
Summing top-k messages in transit; retuning for 32 training peers; one node that broadcasts a quantized checkpoint at
the end; `torch.compile`; real throttled links, where retransmissions would slow hivemind further.
