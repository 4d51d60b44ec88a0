# The 1.3B model on a home machine

## Problem

At 1.3B a GPU node needed 26.5 GB of host memory during an audit, and 12.3 GB on the GPU. A home machine has about 13 and 10.
An epoch copied 25 GB in blocking copies on the training stream, and the shared batch waited for a whole task.

The weights' codes take 2.6 GB, the bases 1.7 GB and a residual 2.6 GB. A node holds up to four checkpoints and two residuals,
and an audit holds its own. Even one of each for both is 13.8 GB, before the runtime.

**No GPU could be had** (every request was refused). All figures come from `benchmarks.gpu_mock`, one run each on loaded
cores: host memory is measured, with a runtime of 0.5 GB; the GPU's memory, copies and products are counted.

## Changes

Only the 16-bit sums and the bound on the shared batch change bits, and only above 2**29 parameters. The format is the same.

| Change | Gain by itself |
|---|---|
| One region per tier, with reused extents (`tensor_store.py`) | The study's 5 GB of pages that glibc retained. The peak no longer depends on who holds a checkpoint |
| Later checkpoints are sparse steps on the oldest (`deferred_codes.py`) | Calculated: 6.6 GB at a payload of 20 MB, for 2 more steps (14 TOP) per epoch and 4 per shared batch. Off if memory suffices |
| A task on a finalized base releases the old residual matrix by matrix | Calculated: 2.6 GB |
| Bases in 8 bits with exceptions (`packed_tensors.py`) | Measured at 5 MB: host peak without an audit 11.7 to 9.3 GB; file 4.3 to 2.5 GB; uploads 14.8 to 12.8 GB |
| Sparse indices as 16-bit differences, not int64 | Calculated at 20 MB: 0.4 GB for each of up to five sets |
| A delta's selections in batches | Calculated at 20 MB: 2.2 to 0.3 GB |
| Initial weights by layer | Calculated: 5 GB at the start |
| Gradient sums in 16 bits (`gradient_sums.py`) | 2.6 GB on the GPU |
| The shared batch is one micro-batch at most, and runs between those of a task | It grew with the task, to 12 sequences and 8 GB of logits and limbs. A delta waited for a whole task |
| The trellis search with explicit vectors | Measured: 79 to 10 ns per coefficient, and the encoder 140 to 41. The GPU is idle meanwhile: 7 core-seconds less at 20 MB |
| A side stream and copy streams (`exact/streams.py`) | Not measured. On one stream, each of a delta's 1,600 copies waits for the queued training kernels |

| Payload | Host peak without; with an audit | File: peak; written per audited task | GPU peak | Uploads + downloads per epoch |
|---|---|---|---|---|
| 5 MB, before | 22.0; 26.5 GB | | 12.3 GB | 19.6 + 5.3 GB |
| 5 MB, with int32 indices | 9.3; 12.3 GB | 2.5; 2.1 GB | 8.6 GB | 12.8 + 6.9 GB |
| 20 MB | 11.2; 12.1 GB | 5.8; 5.1 GB | 8.6 GB | 13.1 + 6.7 GB |

The 1M model reaches the same checkpoint. Its task and step take 122 to 131 ms, against 127 to 135 ms before (four alternating
runs on a loaded machine).

Calculated for 5,000 tokens/s, 10 GB/s and 6 cores, a node at 20 MB does not train for 2.3 s of an epoch if copies and host work overlap as designed, and for 4.0 s if not.
That is 13 to 21% with tasks of 15 s, and 7 to 12% with tasks of 30 s.

## The loss with 16-bit sums

The 1M model with the formats of large models, 6 groups, 150 epochs, and 18 to 20 micro-batches per task:

| Sums | Seed 0 | Seed 1 | Seed 2 | Mean |
|---|---|---|---|---|
| float32 | 1.3665 | 1.3646 | 1.3679 | 1.3663 |
| 16 bits | 1.3618 | 1.3665 | 1.3674 | 1.3652 |

After 256 micro-batches, their error is below 5% of the rounding to 8 bits that follows.

## Options that were not taken

| Option | Reason |
|---|---|
| An audit wholly in 13 GB | Calculated: 12.1 GB for two packed checkpoints and residuals alone. A node that the audit makes late holds a third chain. So the file is needed as a bound anyway |
| The node's residual always on the GPU | Needs micro-batches of 2,048 tokens, and leaves no reserve in 10 GB. The store does it where the card allows |
| One sum for offset and error | The offset is cleared every 64 epochs, which would drop unsent gradients. Not measured |
| Older checkpoints as 8-bit differences | 1.3 GB each, against 0.1 to 0.4 GB for a sparse step |
| bfloat16 sums | Their error grows to about 1% with the number of micro-batches |
| A bit mask of trellis decisions, left to LLVM to vectorize | Measured: 245 ns per coefficient, three times slower than before |
| Pinned host memory | It should double the copy rate, but pins most of a small machine's memory, and could not be tested |
| Encoding during the next task | It would hide 0.6 s, but the trainer would have two tasks open |

## Left open

- Run `gpu_check` and `gpu_epoch` on a GPU. The fragmentation of two streams' pools, the CUDA runtime's host memory (1.5 GB is
  assumed) and the overlap are unknown. The mock checks only the order of the streams, and notices each wait that is removed.
- On a 10 GB card the copies fell by a fifth only, since the state has no room there.
- With 13 GB, an audit writes 2 to 5 GB per replayed task to the disk, and its task and the node's still take turns.
