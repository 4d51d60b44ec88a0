# An epoch at 1.3B

## Method

Without a GPU, the real learner and real nodes ran on PyTorch's `meta` device, with kernel launches skipped and downloads
replaced by fixed random values. That exercises every host path at full size and counts device memory. The machine was a
loaded 32-core virtual machine, and each figure is one run.

## Findings

| Problem | Change | Result |
|---|---|---|
| The view timer ran while the leader applied the delta, and each new view applied it again | The timer allows for the apply job, and its result is reused | Views 1 to 2 became view 0. The worst epoch fell from 110 MB to 41 MB, partly because the payload shrank too |
| constriction decodes at 40 ns per symbol and holds the GIL, 0.8 s per slice | `ans_decoder.py`: a table lookup in numba, same format | 77M symbols: 3.1 s became 0.8 s of CPU time, and 0.3 s on 4 threads. Equal results on 3,000 valid and corrupt slices |
| A task, an audit and the derivation of the bases each need about 17 GB of GPU memory | With recomputation they share a lock | One job's peak. An audit can delay that node's task and vote by one task |
| Applying a delta took 23 s, 17 s of it in page faults, at 3 s per GB | None in the product | With `MALLOC_MMAP_MAX_=0` and a large `MALLOC_TRIM_THRESHOLD_`, one learner reused its pages and took 4 s from the third epoch on |

A pool of host buffers would make the last gain permanent, at the cost of keeping an audit's peak allocated. It was not
built, because the cost of a fault may be specific to this virtual machine.

## Model-size series

At 100M parameters the loss was 4.17 after 4 epochs, against 2.01 at 10M. The first guess, too high a learning rate, was
wrong: after one epoch, scales of 1, 0.4 and 0.15 gave 2.55, 2.96 and 3.54. The cause was the transfer between
consecutive bases, whose spectral norms had a median of 3.9 and a maximum of 29. With wider inverse roots and a bound on
the transfer's gain, the loss is 2.04. Later epochs at 100M, and any epoch at width 2,048, are untested.

DiLoCo got 12 settings at 1M on the tuning corpus. The best, at 1.486 after 12 epochs, had an inner rate of 0.004, an outer
rate of 1 and outer momentum 0.3. At an inner rate of 0.002 that outer step gave 1.558, and the usual outer rate of 0.7 with
momentum 0.9 gave 1.663.
