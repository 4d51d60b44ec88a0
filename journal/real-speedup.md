# The speed-up of real meshes

## Problem

Without a network, 12 groups learn 4.1 times as fast as one node. The aim was to keep a factor of 4 with 512 real
processes. We got 1.64, in a run that broke P4 and P5. These runs used commit `8c716c6`; [protocol 3](#protocol-3) follows below.

| Nodes | Groups | Epochs | Median epoch | Task | Hours | Loss | `S` | Merged | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 16 | 2 | 1,169 of 1,350 | 10.1 s | 7 s | | | | 96% | Stalled for 44 minutes; P5, up to 22% |
| 64 | 3 | 950 | 12.8 s | 9 s | 4.0 | 1.102 | 0.84 | 97% | P5 three times, up to 2.13% |
| 64, second seed | 3 | 950 | 14.4 s | 9 s | 4.3 | 1.097 | 0.83 | 98% | P5 31 times, up to 2.65% |
| 512 | 11 or 12 | 800 | 16.7 s | 10 s | 4.2 | 1.038 | 1.64 | 99% | P4 once; P5 twice, up to 2.14% |

At `dd63720`, two seeds of `benchmark-16.toml` finalized every epoch, and each exceeded the cap once. `soak.toml` kept every promise for 4,500 epochs of 20 nodes.

## Where the factor went

| Step | `S` |
|---|---|
| No network: 12 kB, 3.7M task tokens, a loss of 0.977 | 4.1 |
| The real run per task token: 6 kB, 2.0M task tokens, a loss of 1.038 | 3.1 |
| Tasks fill 10 s of a mean epoch of 18.9 s | 1.64 |

The second row mixes the smaller payload, the shorter run and the faults; we did not separate them. Idle time is the larger loss.

## Tried at 512 nodes

| Setting | Result |
|---|---|
| 12 kB payload (simulated) | Epochs of 25 s instead of 12.4 s, and over 40 violations of the cap |
| 8 s tasks, 450 epochs, commit `4d901e4` | Median epoch 14.3 s, loss 1.122; one violation each of P4 and P5 |
| 11.5 s tasks, a short run | Epochs of about 17 s, and more groups missed their deadline |
| 10 s tasks, 800 epochs | Median epoch 16.7 s, loss 1.038. A tenth of the tasks were late |

A longer task lengthens the epoch almost as much. Our guess is that a group waits for its slower members, whose speeds have a
sigma of 0.5, so the mean task time is too low a roofline.

## What the long runs showed

- The two P5 violations at 512 nodes, and the six that we read at 64, all came in a window that spanned two of the mesh's
  epochs. The budget's and the checker's windows differ there. That is the first thing to fix.
- The first P4 violation came from [an assumed latency](base-evidence.md). In the second, a node that had just caught
  up started a task 32 ms after the third later epoch was final. That commit had no [pace on the chain](bugs/chain-pace.md) yet, which bounds such evidence.
- The 16-node mesh shrank to 11 registered nodes, because newcomers did not finish their downloads. It then finalized nothing
  for 44 emulated minutes, and resumed by itself.
- After 950 epochs of 64 nodes, the final check of P1 had not ended in ten minutes, and we stopped it.

We did not launch 4,000 processes, because the simulator predicts violations of the cap in many epochs.

## Protocol 3

A real node needs about 0.15 s of CPU per epoch, so 512 of them do not fit 32 cores at a useful time compression. The questions for more
machines: which promises break in a whole run of 512 processes, do its final checks end, and how many epochs does the loss 1.0147 need?

For 4,000 processes, which do not fit the memory of one machine: do they start, how long is an epoch, and which windows exceed the cap?
Then: [where does an epoch's time go](where-the-time-goes.md) before and after the changes to the trees, can the test bed compress time at that size, and does the whole job keep the cap?

### Runs of 512 processes

These benchmarks preceded [the work on 4,000 nodes](#4000-nodes). [The results page](../docs/performance.md) has later ones.

| Nodes | Commit | Epochs | Epoch, s: median; 99% | Tokens/s; roofline | Hours | Loss | `S` | Worst window, of the cap | Broken |
|---|---|---|---|---|---|---|---|---|---|
| 64 | `c14b7c4` | 1,150 | 12.6; 27.7 | 492; 648 | 4.4 | 1.097 | 0.81 | 114% | P5 12 times, in one epoch |
| 512 | `56299ea` | 900 | 17.4; 30.2 | 2,589; 3,253 | 4.5 | 1.010 | 2.16 | 120% | P5 31 times |
| 512 | `56299ea` | 40 | 16.7; 60.4 | 2,062; 3,426 | 0.2 | 1.88 | | 131% | P5 56 times |
| 512 | `c14b7c4` | 40 | 16.1; 48.1 | 2,201; 3,427 | 0.2 | 1.88 | | 99% | **Nothing** |
| 512 | `43e7797` | 40 | 13.6; 42.4 | 2,439; 3,376 | 0.2 | 1.89 | | 93% | **Nothing** |
| 512 | `43e7797` | 40 | 14.8; 43.5 | 2,651; 3,594 | 0.2 | 1.87 | | 93% | **Nothing** |
| 512 | `43e7797` | 40 | 14.6; 52.2 | 2,343; 3,487 | 0.2 | 1.88 | | 110% | P5 4 times |
| 4,000 | `960d608` | 5, then stopped | 46 to 55 | | 0.1 | | | 137% | P5 about 100 times, by link counters; the checker did not run |

Three alternating runs of 60 epochs on 64 nodes, with synthetic data, merged 603, 539 and 491 tokens/s at `960d608`, against 402, 450 and 433 with release 0.3.0.
One of the latter broke P5. The new tasks are smaller, so after equally many epochs the loss was higher: 1.22 to 1.28, against 1.14.

The following runs came before them, on 18 to 28 machines of 8 cores at eight times the
true speed, one seed each. A wrapper itemized every window above 79 kB with the simulator's `ObservedEndpoint`.

| Commit | Epochs | Result | Cause |
|---|---|---|---|
| `94c8b7d` | 271, stopped | 24 overruns; epochs grew from 19 to 24 s; 2,656 tokens/s | Early groups declared the whole epoch as the network's time, so [tasks only grew](task-sizes.md) |
| `f82fe3e` | 227, stalled | Overruns from epoch 21; from block 217 almost only default blocks, of 70 to 900 s | Relays sent 15 to 25 kB of late proofs and profiles. After an overrun, full windows [refused the votes](revocable-credit.md#two-collapses) |
| `5633588` | 106, stopped | No window above 79 kB for 80 epochs, then the same collapse | Measured traffic limited the uploads, and repairs raised the measured traffic |
| `8cdde75` | 150 | Recovered from a pause of 40% of the nodes in two blocks, with 9 overruns | Among them, requests that waited at paused nodes |
| `5a973bb` | 225, stopped | 3 overruns of 2%; epochs of 15 to 29 s | Failed views at mergers that also relay; their grants alone were the excess |
| `0620ffe` | 80, stopped | No overrun | It gave way to a build with more margin |

**Short simulations had shown neither collapse.** Both needed 100 epochs or more, so run long before polishing.

### What limits them

- **The cap.** The median window has 30 kB and the 90th percentile 50, so only the tail breaks P5. Of the 31 overruns in 900 epochs, 18 were in one epoch that
  locked a block and still reached view 2. The ones that we read among the others were at public nodes that aggregate and also serve newcomers.
- **Speed at 512 nodes.** Groups train at 80% of their roofline, but epochs take 17 s where the simulator needs 13. We did not separate the compression, which multiplies
  every delay of the machines by eight, from churn. The loss 1.0147 took 2.10 times less than on one node; 2.4 is required.
- **Speed at 64 nodes** did not improve: 0.81 against 0.84. Four groups merged 492 tokens/s over the run, where short simulations gave about 700. The machine was loaded, and
  eras of 128 epochs double the resets. Neither was measured alone.
- **4,000 processes** started, and finalized eight blocks in view 0 with all 64 groups. Blocks without tasks took 38 s, so consensus alone exceeds the goal of 25 s; one machine
  was 85% busy then. About 100 windows exceeded the cap, up to 112 kB. A node sent 1.6 kB of hole punches per epoch, so paths were still opening. Each needed 145 MB, and growing.
- **The final checks** of 900 epochs took seven minutes: 1.5 for P1, three for fetching the records over HTTP, and the rest for the replay. The report took 75 s more.

### Protocol 4

One run of `benchmark-512.toml` at `692e4bc9`, with seed 7201, on 18 machines of 8 cores at eight times the true speed, kept every promise: `S` = 2.49 at the loss 1.0147, after 1,036 blocks.
Its fullest window had 95% of the cap, and nodes waited for a core 6% of the time.

**`S` of 64 nodes was not measured.** We stopped two runs on a shared machine, the second after 571 epochs, when its host took half of the cores. [Simulations](short-epoch-tasks.md) suggest 1.15.

## 4,000 nodes

Only the whole mesh showed each of these collapses, so we alternated short real runs with fixes. The simulator was no substitute: on a loaded machine it needed minutes per epoch, and we stopped it.
Every run has one seed, and many changes lie between two rows. [Where the time goes](where-the-time-goes.md) has the phases of the first and the fifth.

| Commit | Machines; compression | Blocks | Epochs, s | Overruns | What it showed |
|---|---|---|---|---|---|
| `008352e` | 28; 1 | 14 | 32, growing to 51 | 194 in one block | The exchange waited for each window, so it did not overlap the votes. An overrun lifted the next window's limits |
| `e303eeb` | 56; 4 | 21 | 22 to 40; then 90 and 300 | 9, then 162 in one block | Relays also sent 20 kB of parts, and dropped heartbeats. Hundreds of false misses caused a storm of presences |
| `1e04f0a` | 36; 2.5 | 20 | 23 to 34 | 9 | Nodes demoted their planned parents after a late body, and then waited for a timer at each hop |
| `de10def` | 44; 3 | 133 | 21; 35 from block 90 | 8 | Bodies were full from block 50, and the backlog travelled again and again: 10.5 kB per node |
| `c879d71` | 76; 5 | 324 | 18.5; about 26 from block 90 | 12 of 1.1 million windows | No collapse. One overrun was at a lagging merger, and eleven in one epoch of 83 s, in which voters waited 48 s between the delta and view 1 |
| `bb6be74` | 76; 5 | 238 | 18; about 24 from block 90 | 10 | The era change no longer slowed the epochs. All overruns were in one epoch of 77 s with a single failed view. We killed the run while it settled credit, so the checker did not run |
| `80b61b0` | 76; 5 | 119 | 18 | 0 | P1 to P6 held, but the check of progress failed: a node that stopped in block 2 was still registered in block 26. Settling credit took 71 blocks after 40 epochs |

**One failed view that takes about 80 s made both long runs invalid.** About 25 other failed views took 24 to 38 s and kept the cap, and so did two epochs with two. Most of the 21 nodes were public and also merged.
The cause of the long wait was not traced; it is the first thing to fix.

The fifth was meant to reach the loss 0.97 in 830 epochs. We stopped it, because at 26 s an epoch the machines would not have lasted. With its tasks of 4,000 tokens, the target needs 720 to 800 epochs, so
**`S` would have been 3.2 to 3.6** (calculated from [runs without a network](learner-tuning.md)). Its registry had shrunk to 3,710, and a new identity needed a median of ten minutes to join. The run ended just after the first snapshot downloads could begin.

**Wrong guesses.** The creep of the fourth run looked like the old ratchet of task sizes, but the tasks only followed it. The slower vote phases under load looked like head-of-line blocking, and were demoted parents.
A compression of 8 looked affordable once tasks were shared; the nodes' own 0.29 s of CPU allow 5.

**Lagging nodes decide the verdict.** The checker averages a window over several epochs if a node reports that it was catching up, and the mesh was really ahead. Nodes now report that after a
suspension or a later commit certificate too. A second reader recounted the fourth run: 6 overruns as reported, and 12 if no node that was once live had ever reported it.
The last run has 0 and 3.

### The release's runs

The questions for many machines: do the faults of `faults-4000.toml` break a promise, and how long does each recovery take? Do the blocks after the 324th hold a further collapse,
and is the whole job valid? For one machine: does the documented command for 1,000 nodes keep every promise?

| Commit | Machines; compression | Faults | Result |
|---|---|---|---|
| `64f0ea3` | 44; 3.5 | `faults-4000.toml` with 5.5 kB, a power loss of five machines, and a patch that forced snapshot downloads | Slow nodes and stalled audits: epochs of 23 s instead of 18. Power loss: seven slow epochs, up to 51 s, and one overrun. Crash of a tenth: eight slow epochs, up to 65 s, and five overruns. **Partition of 84 s: [a collapse](long-epochs-and-the-cap.md),** with six epochs of 115 to 332 s until we stopped it. P1 to P4 held; 147,567 client requests had no violation |
| `aa5c785` | 32; 2.5 | That partition alone, after the fixes | Epochs of 133, 37, 36, 30 and 20 s, all with deltas. The logs show 87 overruns, of which the checker counts four after a pause's renewals. Every other promise held |
| `9ed5b8d` | 88; 5 | The whole job | The loss 0.9697 in block 848, after 18,167 true seconds: `S` = 3.61 **if it were valid** |

**The whole job broke P5.** The logs show 28 overruns of up to 18%. Of those, 25 were in four epochs of 45 to 55 s with failed views, and 22 were at mergers. The first came in block 297, and
[was partly traced](long-epochs-and-the-cap.md#copies-of-an-inline-proposal): it probably came from the inline bodies that had ended the collapse. About forty other blocks with a failed view kept the cap.
The mean epoch was 21.4 s, and 99.9% of the updates merged. The registry shrank steadily to 3,433, below our forecast of 3,500 to 3,700.

**Its final checks did not finish.** We had calculated three minutes until the machines could be released. The step after the probes of the disks alone took 379 s, and the machine time ran out just as the
histories were to be collected. So P1 to P4 and progress have no verdict, and the loss is the live evaluation's. An independent client's 1,895,596 requests to 436 nodes show no fork, rollback or damaged part.

A later commit, `b36468f7`, stopped reopening the delta's paths first, which both of the last two runs did. The release's recovery from a partition was not measured again.

On `be0254d`, 64 nodes reached `S` = 1.06, against 1.12 on `c3e63b8`. Eight trusted nodes reached 3.01, against 3.32 on `c14b7c4`, with 15 kB since the planner now refuses 16. Both were valid,
had other seeds, and shared an overloaded machine; we did not separate those causes. The eight then waited over 400 blocks for an audit, until we stopped them. The command for 1,000 nodes was not run.
