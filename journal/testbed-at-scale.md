# The test bed at 4,000 nodes

## Problem

The whole job has about 750 epochs of 20 s. To run it in 45 minutes on 60 machines of 8 cores, an epoch may take 3 s and
24 core-seconds of a machine with 67 nodes. The first run of 4,000 real nodes needed about 100 core-seconds for 143 nodes.
The final checks of 512 nodes already took 8 minutes.

| Core-seconds per machine and epoch, 72 nodes | Before | After (real, 4,000 nodes) | Limit (calculated) |
|---|---|---|---|
| Tasks and deltas | 5 to 15 (calculated: 43 distinct tasks of 0.11 s, and more as tasks grow) | 0.6 | 0.15: each task once in the mesh |
| Weights roots | 0.4 to 0.7 (calculated) | Included above | |
| Router | 3.0 (real, at a compression of 1) | 1.5 (at 4) | 0.3: the system calls alone |
| Launcher and observer | Not measured | 0.15 | |
| Nodes, with their instrumentation (1 to 2%) | | 18 | |

**The nodes are now the limit.** At 0.25 s each they leave a compression of about 4, and 5% of their time is spent waiting for a
core although only 3.3 of 8 are busy: they all handle a certificate within a few milliseconds. The worst machines waited 30 to 80%
of the time. On those that we read, the hypervisor had taken up to four cores, which the log now shows.

## Tasks

A task takes 0.11 s, and its residual has 4.3 MB but its sketch only 2.5 kB. Each restarted node also replays up to 128 tasks,
about 430 an epoch in the mesh, and the old cache kept only the last five epochs.

| Option | Result |
|---|---|
| A cache per machine, as before | Each machine computes two thirds of all tasks |
| Fetch whole results from other machines | Not built: 185 MB per machine and epoch |
| One member of each group computes, and the others fetch | Not built: that member may be slow, paused or killed by the scenario |
| A process on two home machines per group computes on the first query. A node holds only its residual's digest | Chosen |

A query names its base and its residual by digest, so it also covers audits, late replays and attackers' extra tasks. A machine
that gets no answer walks back through the queries that it has seen, and recomputes the chain. The second home exists because that costs up
to 128 tasks on each of 43 machines. The real runs had no such miss.

With 48 nodes in 12 groups on four emulated machines (real, one run each), a node's private memory fell from 113 to 37 MB. The CPU time
fell only from 3.0 to 2.8 s per machine and epoch, since half of the machines are then homes of each group.

Read-only arrays would make Numba compile every kernel again, so the mappings are copy-on-write.

**Mistake.** At first a failure in the cache fell back to the node's own learner. MessagePack decoding had bound the default
`is_cancelled` as a method, every query failed, and all tests passed. Only the log's count of computed tasks showed it. Such a failure now stops the node.

## Router

`benchmarks/router_load.py`, real, one run each on a busy machine:

| Packets per second and machine | CPU per packet, before; after | Added delay, before; after |
|---|---|---|
| 600 | 259; 253 µs | 1.2; 1.5 ms |
| 2,000 | 140; 99 µs | 0.8; 1.5 ms |
| 5,000 | Not measured; 69 µs | 1.8 ms |

Wakeups dominate, so the router wakes at most once a millisecond. We had feared that it would saturate a core, by scaling the first
row, but packets batch by themselves. A packet now crosses the tunnel during its emulated delay, with its arrival time and an estimate
of the clocks' offset. That hides the tunnel's jitter, which loopback cannot show. No packet arrives early; centering the error would gain 0.7% of an epoch (calculated).

Machines used to start their clocks independently, up to 0.2 s apart, which the compression multiplied. They now adopt the first machine's.

## Final checks

| Step | Change | Effect |
|---|---|---|
| Wait for lagging nodes | Overlaps the probes once 85% have the last epoch | Up to 30 s; with churn some node always lags |
| P1: 100,000 requests per machine | Batches of plain sockets. Any surprise repeats the batch with the API client | 3.8 to 1.2 ms per request (real) |
| Records | The observer's entries, and one pass over the states | No light client over HTTP |
| Replay | By era and by group. `verify_chain` then compares, with a learner that looks the updates up | About 20 s of tasks per machine instead of 130 s on six (calculated) |
| Report | One pass over the windows instead of two, set operations for pauses, and each credit period read only when it changes | 23 s for a synthetic history of 4,000 nodes and 150 epochs. 512 nodes and 900 epochs, as many events, had taken 75 s |
| Collection | The first machine downloads the histories and checks them while the others replay | Nothing to copy by hand |

Checking each machine's windows on that machine was not built. Renewals depend on the events of all machines, so it needs a second
round and a second implementation of the checker. The central one is linear, and needs about 150 s and 4 GB for 750 epochs (calculated from 43 real blocks:
20 s to decode, 45 for the chain, 50 for the windows and 35 for the rest). The chain is built from the first machine's own entries while the others download.
At 10,000 nodes it would be the limit.

A run that stops early cannot freeze its mesh, because nodes restore deltas from each other. The nodes keep running, but their events
and counters end at the stop, so the load of the probes cannot break P5.
