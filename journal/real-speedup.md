# The speed-up of real meshes

## Problem

Without a network, 12 groups learn 4.1 times as fast as one node. The aim was to keep a factor of 4 with 512 real
processes. We got 1.64, in a run that broke P4 and P5. [The results page](../docs/performance.md) has the table.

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
- The first P4 violation came from [an assumed latency](base-evidence.md). The second is open: a node that had just caught
  up started a task 32 ms after the third later epoch was final.
- The 16-node mesh shrank to 11 registered nodes, because newcomers did not finish their downloads. It then finalized nothing
  for 44 emulated minutes, and resumed by itself.
- After 950 epochs of 64 nodes, the final check of P1 had not ended in ten minutes, and we stopped it.

We did not launch 4,000 processes, because the simulator predicts violations of the cap in many epochs.

## Protocol 3

A real node needs about 0.15 s of CPU per epoch, so 512 of them do not fit 32 cores at a useful time compression. The questions for more
machines: which promises break in a whole run of 512 processes, do its final checks end, and how many epochs does the loss 1.0147 need?

For 4,000 processes, which do not fit the memory of one machine: do they start, how long is an epoch, and which windows exceed the cap?
