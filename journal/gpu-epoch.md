# An epoch at 1.3B

## First method: a mock device

Without a GPU, the real learner and real nodes ran on PyTorch's `meta` device, with kernel launches skipped and downloads
replaced by fixed random values. That exercises every host path at full size and counts device memory. The machine was a
loaded 32-core virtual machine, and each figure is one run.

| Problem | Change | Result |
|---|---|---|
| The view timer ran while the leader applied the delta, and each new view applied it again | The timer allows for the apply job, and its result is reused | Views 1 to 2 became view 0. The worst epoch fell from 110 MB to 41 MB, partly because the payload shrank too |
| constriction decodes at 40 ns per symbol and holds the GIL, 0.8 s per slice | `ans_decoder.py`: a table lookup in numba, same format | 77M symbols: 3.1 s became 0.8 s of CPU time, and 0.3 s on 4 threads. Equal results on 3,000 valid and corrupt slices |
| A task, an audit and the derivation of the bases each need about 17 GB of GPU memory | With recomputation they share a lock | One job's peak. An audit can delay that node's task and vote by one task |
| Applying a delta took 23 s, 17 s of it in page faults, at 3 s per GB | None in the product | With `MALLOC_MMAP_MAX_=0` and a large `MALLOC_TRIM_THRESHOLD_`, one learner reused its pages and took 4 s from the third epoch on |

`ans_decoder.py` was later removed with the entropy coder.

## Second method: real nodes on CPUs

The mock hid the cost of device work, and its 28 GB excluded audits. Real runs on four machines needed threads and less
memory. docs/gpu.md has the results.

| Problem | Option | Result |
|---|---|---|
| Six checkpoints of 7.3 GB during an audit | Map checkpoints from files | Not built: it would write 5 GB to a volunteer's disk in each epoch |
| | **int16 levels, with an escape for other values** | 2.6 GB less per checkpoint, the same bits. After one epoch of a 3-layer model, the levels had deviations of 21 to 255 and no escapes |
| Decoding a snapshot needed one buffer of its whole size | **Decode and pack one tensor at a time** | The largest temporary is 0.27 GB instead of 7.3 GB, by calculation |
| The CPU kernels use one thread | **Split products into blocks and attention into heads** | Each block quantizes its own operands again, which costs 9% to 56% of the rate per core with 8 blocks |
| The head's dense basis had rank 10,700, from 4,096 tokens | **Cap the rank at 2,048** | The initial checkpoint had not finished after 6 minutes, at 20.5 GB; it then took 4 to 5 minutes and 14 GB |
| | The later learner, which selects tokens and hidden units and caps ranks at 1,024 | 2.2 to 3 minutes and 11 GB |
| Page faults cost 3 s per GB, against 0.07 s for memory that was freed just before | Make glibc keep all freed memory | Rejected: the peak rose from 20.5 to 23.9 GB. The virtual machine seems to return free pages to its host |
| | Huge pages for the backend's large arrays | No gain: 1.9 to 2.8 s against 1.8 to 2.4 s per delta, with 3 layers |
| Coding and applying used one thread | Four threads | Not measured alone |
| Applying a delta took up to 187 s | One thread pool per calling thread | A wrong guess: the long cases were waiting for the bases. It stays, because audits then keep their low priority. Not measured alone |

Applying a delta on a CPU still takes 10 to 25 s. It makes about a dozen passes over each float32 matrix, and 40% of its
CPU time is in the kernel. A GPU would leave the host only unpacking, packing and hashing.

At commit c78266a, the replay command of docs/gpu.md prints `change 422979324382d85e` and `checkpoint e853e3b70a36bf81`
on a CPU. A GPU must print the same. With 4 threads, applying took 10.5 s and hashing 3.2 s.

## Stalls in the exchange

With links capped in both directions, one node waited 100 to 280 s for its inputs in each epoch. The first guess was loss
from three senders on one downlink. A stall then recurred with uplink caps alone and no dropped packet. A source that once
failed to deliver is distrusted for 32 epochs, and its offers wait 12 hops for a better one. A hop is 1/64 of the epoch
latency, so 12 hops are 120 s when computing dominates. That predicted the end of the next stall within 2 s. Only a group
of one node has no other source, so the rule was left unchanged at first. gpu-long-tasks.md has the causes and fixes.
