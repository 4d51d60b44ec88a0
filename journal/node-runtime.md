# Keeping a node process light and responsive

One process votes on its event loop while its threads train and write to disk, and a test machine runs about a hundred
such processes. All figures are from real processes on a shared, busy AMD EPYC virtual machine.

## Memory

A forked stand-in node held 180 MiB of private memory, of which a full collection and `malloc_trim` left 46. There were
two causes. A finished epoch's state machines form reference cycles, which held 17-23 MiB, or three to four checkpoints;
the collector counts objects, so it ran rarely. And glibc kept freed activations once per thread, in separate arenas.

Four nodes with four local steps; the variants ran side by side, three times:

| Variant | Private MiB at epoch 20 | CPU ms per epoch |
|---|---|---|
| Before | 196, 197, 211 | 640, 685, 760 |
| `gc.freeze` at start, `gc.collect` (1 ms) per finalization | 156, 159, 159 | 635, 684, 750 |
| The same, with one malloc arena (chosen) | 97, 100, 101 | 635, 669, 762 |
| The same, with `malloc_trim` after each task instead | 70, 76, 76 | 734, 793, 1,012 |

Trimming costs 16-35% more CPU, and large tests run out of cores before they run out of memory.
A collection takes 12 ms at a registry of 4,000, so short epochs now [collect less often](node-cpu.md).

## Event loop delay

Six training processes shared two cores, and one of them also ran an audit thread. Each main thread woke every 50 ms to
sign and make six system calls. Delay in ms, two runs each:

| Niceness of training, audit | GIL switch interval | Mean without audit | Maximum with audit |
|---|---|---|---|
| 0, 0 | 5 ms (Python's default) | 5.7, 5.9 | 56, 28 |
| 5, 12 | 5 ms | 4.4, 4.5 | 77, 67 |
| 0, 0 | 0.5 ms | 3.7, 3.6 | 34, 42 |
| 5, 12 | 0.5 ms | 3.6, 2.7 | 28, 93 |
| 0, 19 | 0.5 ms | 3.2, 3.1 | 615, 590 |

The shorter interval gives most of the gain, so training keeps its normal priority. The lowest priority for audits is
harmful, presumably because the starved thread is descheduled while it holds the GIL. Audits run 7 levels below training.

## CPU outside training

With 16 nodes the event loop uses about 0.1 s per epoch. In a profile, about a third of its active samples were BLS
verification (17 per epoch), and the rest was spread over some 110 wake-ups, 120 datagrams and the synced writes. We
removed a health check that woke each node once a second, without measuring that alone, and left the rest: training
takes about ten times as long.

## Disk writes beside votes

`benchmarks/storage.py`, three alternating runs:

| Change | Vote write without it | With it |
|---|---|---|
| Blobs above 128 KiB in files, written outside the database lock | Median 96-106 ms beside 16 MiB deltas | 1.0-1.1 ms |
| Sync a snapshot every 32 MiB | Maximum 48-208 ms beside a 1 GiB snapshot | 9-18 ms; the snapshot takes 6-17% longer |

Damaging each byte of the database header found one case that SQLite does not report: a write version above 2 opens the
file read-only, so the node would never have voted again. The store now checks that byte.

## Long runs with churn

`scenarios/resources.toml`: 16 nodes, a quarter outbound-only; four in seven returns have no usable store.

| Churn per hour | Code | Result (one run each) |
|---|---|---|
| 60% | Before catch-up requests were ranked | Stalled at epoch 390 of 500 with seven nodes resyncing; the checker reported P6 |
| 30% | The same serving rules | 500 epochs, P1-P6 kept; two nodes were still resyncing at the end |
| 60% | Ranked requests, on an overloaded machine | 500 epochs, but the registry shrank to 8; stopped before the final check |

The limit appears to be the serving budget. By arithmetic, resyncs of 5 MB at 60% churn need about 60 kB/s, and twelve
servers that each give one slice per epoch supply about 50. Even at 30%, a resync from an empty store took 63 to 97
epochs, and one was unfinished after 117. That is longer than peers keep a snapshot, so long gaps are filled from deltas.
