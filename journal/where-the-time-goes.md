# Where the time goes

`benchmarks/time_table.py` makes these tables from the event logs of real processes on `benchmark-4000.toml`. A phase's cell is the median over the epochs.
Training, sending and the voter's waits run side by side, so the shares do not sum to 100%. "Sending" is the bytes over the node's own uplink rate.

## The limit

All figures are calculated, for 6 kB and the mean uplink of 1,955 bytes a second.

| Bound | Seconds an epoch |
|---|---|
| The payload, the planned control bytes and the newcomers' snapshots, over the sum of the uplinks | 6.5 |
| Two serial vote phases, each [1.05 s up](vote-latency.md) and [2.6 s down](broadcast-trees.md) | 7.3 |

They can overlap, so **the limit is about 7.3 s**. Training has its own: 14,300 tokens/s, if each of 64 groups runs at its threshold-th fastest member.

## Before the work on 4,000 nodes

Commit `008352e`, the first 14 blocks, at the true speed on 28 machines of 8 cores, which were 42% busy. All blocks were final in view 0.

13 epochs of 3547 honest nodes, in true seconds: median 32.2, mean 34.3, 99% 49.9. 0 had a failed view. A node sent 20037 bytes an epoch, which takes the mean uplink 10.2 s.

| Phase; seconds after half of the nodes finalized the parent | Half | 90% | Last | Tail |
|---|---|---|---|---|
| Task | -62.0 | -52.0 | 122.1 | 174.1 |
| Attestation of the sketch | -60.5 | -58.6 | 22.0 | 80.6 |
| First merge | -20.7 | -0.8 | 25.2 | 25.9 |
| Its attestation | -20.2 | -18.1 | 26.9 | 45.1 |
| Second merge | 6.4 | 12.7 | 16.8 | 4.1 |
| Its attestation | 8.7 | 11.6 | 27.6 | 16.1 |
| Delta | 16.1 | 20.0 | 36.6 | 16.6 |
| Delta applied | 16.1 | 19.8 | 26.7 | 6.9 |
| Prepare vote | 17.8 | 21.5 | 26.7 | 5.2 |
| Prepare certificate | 25.2 | 26.5 | 32.6 | 6.1 |
| Commit vote | 25.2 | 26.5 | 32.6 | 6.1 |
| Commit certificate | 32.2 | 34.3 | 49.7 | 15.4 |

| The first 90% of the nodes | Share of their time |
|---|---|
| Training | 46% |
| Sending | 31% |
| Meanwhile, the voter waits for the delta | 47% |
| Meanwhile, the voter waits for applying it | 1% |
| Meanwhile, the voter waits for the block | 6% |
| Meanwhile, the voter waits for the prepare certificate | 23% |
| Meanwhile, the voter waits for the pace | 0% |
| Meanwhile, the voter waits for the commit certificate | 24% |

| Share of the nodes that finalized | In the first 90% | Later |
|---|---|---|
| Slowest tenth of the uplinks | 10% | 14% |
| Slowest tenth of the processors | 10% | 9% |
| Behind a symmetric NAT | 16% | 19% |
| Tenth that sent most | 10% | 14% |
| Within five epochs of a start | 39% | 39% |
| Missed the prepare certificate | 0% | 0% |
| Delta came after that certificate, or not live | 1% | 11% |

Nodes did not yet record their processor and disk time.

**Nodes mostly waited, and for each other.** The tail is no property of the machines: 2 s lie between half and 90% of the commit certificates, and slow links are barely
more common after that. The second merge began only once the parent was final, although its inputs had been attested 20 s earlier. So the exchange and consensus ran one after the other.

The windows also grew: their median from 33 to 52 kB, and the overruns from 3 in block 8 to 314 in block 14.

## After it

Commit `c879d71`, every fifth of 324 blocks, at five times the true speed on 76 machines of 8 cores. Nodes waited for a core 4.7% of the time. The compression multiplies
that wait, and the shares on a core and on disk, by five. The epoch is **3.4 times the limit**, and the groups trained 10,030 tokens/s, 70% of theirs.

64 epochs of 3357 honest nodes, in true seconds: median 24.5, mean 26.2, 99% 58.1. 4 had a failed view. A node sent 22985 bytes an epoch, which takes the mean uplink 11.9 s.

| Phase; seconds after half of the nodes finalized the parent | Half | 90% | Last | Tail |
|---|---|---|---|---|
| Task | -45.9 | 52.1 | 505.3 | 453.3 |
| Attestation of the sketch | -42.5 | -37.8 | 12.4 | 50.2 |
| First merge | -28.0 | -13.0 | 21.4 | 34.4 |
| Its attestation | -22.2 | -15.0 | 22.4 | 37.4 |
| Second merge | -10.0 | -4.4 | 5.3 | 9.7 |
| Its attestation | -7.3 | -2.3 | 15.8 | 18.0 |
| Delta | 9.9 | 14.3 | 30.6 | 16.3 |
| Delta applied | 9.8 | 13.9 | 19.8 | 5.9 |
| Prepare vote | 10.2 | 14.5 | 21.6 | 7.1 |
| Prepare certificate | 18.3 | 19.7 | 24.5 | 4.8 |
| Commit vote | 18.4 | 19.8 | 25.5 | 5.7 |
| Commit certificate | 24.5 | 26.6 | 45.8 | 19.2 |

| The first 90% of the nodes | Share of their time |
|---|---|
| Training | 58% |
| Sending | 52% |
| On a core | 5.9% |
| Writing to disk | 0.2% |
| Meanwhile, the voter waits for the delta | 39% |
| Meanwhile, the voter waits for applying it | 0% |
| Meanwhile, the voter waits for the block | 6% |
| Meanwhile, the voter waits for the prepare certificate | 32% |
| Meanwhile, the voter waits for the pace | 0% |
| Meanwhile, the voter waits for the commit certificate | 23% |

| Share of the nodes that finalized | In the first 90% | Later |
|---|---|---|
| Slowest tenth of the uplinks | 9% | 15% |
| Slowest tenth of the processors | 10% | 10% |
| Behind a symmetric NAT | 13% | 37% |
| Tenth that sent most | 11% | 5% |
| Within five epochs of a start | 1% | 1% |
| Missed the prepare certificate | 0% | 1% |
| Delta came after that certificate, or not live | 2% | 3% |

**Nodes still mostly wait, but the uplinks are now half full.** The last tenth finalize 2 to 21 s after the median, which delays no quorum. They are nearly three times as often behind a
symmetric NAT, whose sources are public and so up to half hostile. The late tasks are those of the slowest quarter of the processors. Their groups do not wait for them.

## The whole job

Commit `9ed5b8d`, every tenth of 848 blocks, with 5.6 kB, at five times the true speed on 88 machines of 8 cores. Nodes waited for a core about 7% of the time. The epoch is **2.8 times the limit**.

84 epochs of 3283 honest nodes, in true seconds: median 20.7, mean 21.4, 99% 53.3. 3 had a failed view. A node sent 22126 bytes an epoch, which takes the mean uplink 11.3 s.

| Phase; seconds after half of the nodes finalized the parent | Half | 90% | Last | Tail |
|---|---|---|---|---|
| Task | -37.9 | 40.2 | 442.2 | 402.0 |
| Attestation of the sketch | -34.5 | -30.9 | 10.9 | 41.8 |
| First merge | -23.7 | -13.2 | 15.4 | 28.6 |
| Its attestation | -20.0 | -12.9 | 18.0 | 30.9 |
| Second merge | -8.9 | -5.7 | 2.1 | 7.8 |
| Its attestation | -6.8 | -4.6 | 8.0 | 12.5 |
| Delta | 7.1 | 12.1 | 28.0 | 16.0 |
| Delta applied | 7.1 | 11.4 | 17.9 | 6.5 |
| Prepare vote | 7.1 | 11.6 | 19.9 | 8.3 |
| Prepare certificate | 14.4 | 16.0 | 20.7 | 4.7 |
| Commit vote | 14.5 | 16.2 | 22.3 | 6.1 |
| Commit certificate | 20.7 | 22.8 | 37.4 | 14.7 |

| The first 90% of the nodes | Share of their time |
|---|---|
| Training | 62% |
| Sending | 60% |
| On a core | 7.5% |
| Writing to disk | 0.2% |
| Meanwhile, the voter waits for the delta | 34% |
| Meanwhile, the voter waits for applying it | 0% |
| Meanwhile, the voter waits for the block | 3% |
| Meanwhile, the voter waits for the prepare certificate | 32% |
| Meanwhile, the voter waits for the pace | 1% |
| Meanwhile, the voter waits for the commit certificate | 29% |

| Share of the nodes that finalized | In the first 90% | Later |
|---|---|---|
| Slowest tenth of the uplinks | 9% | 16% |
| Slowest tenth of the processors | 10% | 12% |
| Behind a symmetric NAT | 13% | 34% |
| Tenth that sent most | 11% | 5% |
| Within five epochs of a start | 1% | 1% |
| Missed the prepare certificate | 0% | 1% |
| Delta came after that certificate, or not live | 4% | 6% |

The [wait for the delta](merge-latency.md) fell from 10 to 7 s. The vote phases still take 7.3 and 6.2 s, so the gain that a model predicted for [hashed ranges](vote-latency.md) is not confirmed.
The uplinks are 60% full, so bytes are now the first obstacle.

## What stood in the way at `c879d71`

| Obstacle | Measurement |
|---|---|
| Bytes | A node sends 23 kB, which alone takes 11.9 s. Parts are 7 to 10 kB, and operations 4.4 to 8.4 kB for a body of 3 to 3.7 kB. Receipts for slow members' late tasks are 40% of a body |
| The exchange's latency | 52 s pass from the median sketch's attestation to the delta, while the pipeline has room for 42. So voters wait 10 s for it. The delta's last step alone takes 17 s from the median slice's attestation |
| A loop through churn | The first 50 blocks took 18.5 s. Longer epochs carry more joins and downloads each, which lengthen them further, up to 25 to 28 s |
| Vote phases | 8.1 and 6.1 s, where blocks without tasks need 4.5 each |
| Idle trainers | Tasks are limited to 19 s or 0.8 epochs, because longer ones [lengthen the exchange](exchange-at-scale.md) |
| Eras | The first four epochs of one took 44 s each |

## What limits 10,000 nodes

Calculated from the same run. Churn grows with the registry, and every node receives every operation. Joins, departures and presences took 1.5 kB of a body, and receipts and proofs 1.8 kB.
With 2.5 times as many nodes, a node would send 11 to 20 kB of operations an epoch, and receive as much. A certificate would grow from 0.6 to 1.35 kB, which adds 2.5 s to each broadcast. The stand-in's cap
cannot carry that. The cap of the 1.3B model is 1,300 times larger, and there the node's CPU time comes first: about 40% of it [grows with the registry](node-cpu.md).

## Protocol 4

**The question for many machines.** 4,000 processes do not fit the memory of one. Where does an epoch's time go under protocol 4, once churn has filled the bodies? Which changes shorten it at that size?
Does a whole run of 512 keep every promise, and what is its `S`? One machine would need over an hour for it.

### Before the work on speed

Commit `64392bb3`, blocks 50 to 117, at three times the true speed on 48 machines of 8 cores. Nodes waited for a core about 8% of the time. The epoch is **3.0 times the limit**.

68 epochs of 3481 honest nodes, in true seconds: median 21.8, mean 21.3, 99% 33.6. 2 had a failed view. A node sent 19474 bytes an epoch, which takes the mean uplink 9.9 s.

| Phase; seconds after half of the nodes finalized the parent | Half | 90% | Last | Tail |
|---|---|---|---|---|
| Task | -37.8 | 44.2 | 429.0 | 384.9 |
| Attestation of the sketch | -34.3 | -30.2 | 11.0 | 41.2 |
| First merge | -16.1 | -10.4 | 19.8 | 30.2 |
| Its attestation | -13.5 | -9.7 | 16.2 | 25.9 |
| Second merge | -6.5 | -3.7 | 6.8 | 10.5 |
| Its attestation | -4.6 | -1.6 | 10.9 | 12.5 |
| Delta | 8.0 | 12.2 | 30.8 | 18.5 |
| Delta applied | 8.0 | 12.0 | 20.9 | 8.9 |
| Prepare vote | 8.7 | 12.6 | 21.3 | 8.8 |
| Prepare certificate | 15.8 | 17.3 | 24.9 | 7.5 |
| Commit vote | 15.8 | 17.4 | 26.1 | 8.7 |
| Commit certificate | 21.8 | 25.9 | 40.4 | 14.5 |

| The first 90% of the nodes | Share of their time |
|---|---|
| Training | 60% |
| Sending | 52% |
| On a core | 4.1% |
| Writing to disk | 0.6% |
| Meanwhile, the voter waits for the delta | 40% |
| Meanwhile, the voter waits for applying it | 1% |
| Meanwhile, the voter waits for the block | 2% |
| Meanwhile, the voter waits for the prepare certificate | 30% |
| Meanwhile, the voter waits for the pace | 0% |
| Meanwhile, the voter waits for the commit certificate | 28% |

| Share of the nodes that finalized | In the first 90% | Later |
|---|---|---|
| Slowest tenth of the uplinks | 9% | 15% |
| Slowest tenth of the processors | 10% | 9% |
| Behind a symmetric NAT | 14% | 32% |
| Tenth that sent most | 11% | 4% |
| Within five epochs of a start | 1% | 1% |
| Missed the prepare certificate | 0% | 1% |
| Delta came after that certificate, or not live | 3% | 7% |

**Nodes wait for each other, and the tail delays no quorum.** From block 25 on, the epochs alternated between 16 and 26 s. The first merge came 18 s after the sketches' attestation, and the delta 13 s after its own.
The first eight blocks have no task, and still took 12 to 18 s, so the vote phases alone forbade an epoch of twice the limit. Two windows exceeded the cap by 1%, both in an epoch of 55 s with a failed view.

### The machines add three seconds

83 nodes share eight cores, and handle each certificate at the same moment. The compression multiplies that wait. We noticed it when the first changes, at `95dcf7be`, seemed to gain nothing,
and repeated the runs at 1.25 times the true speed. Nodes then waited for a core 1 to 3% of the time. A volunteer has a whole machine, so the slower runs are nearer the truth, and **all earlier figures of 4,000 nodes are too high.**

| Commit | Compression | Waiting for a core | Blocks | Epoch, s: median; mean; 99% |
|---|---|---|---|---|
| `64392bb3`, before | 3 | About 8% | 12 to 34 | 17.5; 19.7; 28.8 |
| | 1.25 | About 1% | 12 to 48 | **18.4; 18.8; 34.0** |
| `95dcf7be` | 3 | About 16% | 12 to 40 | 18.0; 19.8; 41.3 |
| | 1.25 | About 2% | 12 to 32 | 14.9; 15.6; 22.3 |
| `692e4bc9`, after | 1.25 | About 2% | 12 to 48 | **14.5; 14.6; 22.9** |
| | | | 50 to 117 | 14.1; 14.2; 19.9 |
| | | | 118 to 145, around an era's end | 15.9; 16.0; 22.7 |

Each is one run of seed 1 on 48 machines, whose processors differ by up to a factor of two. The median of alternating epochs says little; their mean fell from 21.3 s (blocks 50 to 117, compressed) to 18.8.
So of the way from 21.8 to 14.5 s, **about 4 s are the protocol's gain, and 3 s the measurement's.** A profile of 144 nodes is flat: no function of the node has a tenth of its time.

The starting code on the unstarved machines:

37 epochs of 3518 honest nodes, in true seconds: median 18.4, mean 18.8, 99% 34.0. 3 had a failed view. A node sent 17977 bytes an epoch, which takes the mean uplink 9.1 s.

| Phase; seconds after half of the nodes finalized the parent | Half | 90% | Last | Tail |
|---|---|---|---|---|
| Task | -31.7 | 56.7 | 243.2 | 186.4 |
| Attestation of the sketch | -30.3 | -28.6 | 8.7 | 37.3 |
| First merge | -9.0 | -6.7 | 10.8 | 17.6 |
| Its attestation | -7.2 | -6.3 | 16.9 | 23.2 |
| Second merge | -4.4 | -2.2 | -1.0 | 1.2 |
| Its attestation | -2.4 | -2.1 | 2.9 | 5.0 |
| Delta | 5.8 | 10.3 | 23.6 | 13.4 |
| Delta applied | 5.7 | 9.5 | 14.7 | 5.2 |
| Prepare vote | 8.3 | 11.4 | 18.1 | 6.8 |
| Prepare certificate | 13.4 | 14.6 | 18.3 | 3.7 |
| Commit vote | 13.5 | 14.8 | 21.3 | 6.5 |
| Commit certificate | 18.4 | 19.7 | 33.3 | 13.6 |

### After the work on speed

Commit `692e4bc9`, blocks 12 to 145, with 64 groups and 5.6 kB. The epoch is **1.99 times the limit,** so the aim is met without a margin, and not around the era's end. Of 142 blocks with tasks, 139 merged all groups and three merged 63.
The nodes' logs show no window over the cap. We stopped the run without its final checks, so the other promises have no verdict.

134 epochs of 3490 honest nodes, in true seconds: median 14.5, mean 14.7, 99% 22.7. 9 had a failed view. A node sent 18618 bytes an epoch, which takes the mean uplink 9.5 s.

| Phase; seconds after half of the nodes finalized the parent | Half | 90% | Last | Tail |
|---|---|---|---|---|
| Task | -27.0 | 24.5 | 260.2 | 235.7 |
| Attestation of the sketch | -24.5 | -22.6 | 7.9 | 30.5 |
| First merge | -16.3 | -10.5 | 11.9 | 22.4 |
| Its attestation | -13.7 | -11.3 | 11.9 | 23.2 |
| Second merge | -8.0 | -5.2 | 0.2 | 5.4 |
| Its attestation | -6.1 | -5.1 | 1.4 | 6.5 |
| Delta | 4.9 | 7.7 | 21.1 | 13.5 |
| Delta applied | 4.9 | 7.6 | 11.6 | 4.0 |
| Prepare vote | 5.3 | 7.8 | 11.8 | 4.0 |
| Prepare certificate | 10.2 | 11.2 | 15.1 | 3.9 |
| Commit vote | 10.2 | 11.2 | 15.0 | 3.8 |
| Commit certificate | 14.5 | 15.5 | 27.1 | 11.6 |

| The first 90% of the nodes | Share of their time |
|---|---|
| Training | 63% |
| Sending | 68% |
| On a core | 3.0% |
| Writing to disk | 0.2% |
| Meanwhile, the voter waits for the delta | 35% |
| Meanwhile, the voter waits for applying it | 0% |
| Meanwhile, the voter waits for the block | 3% |
| Meanwhile, the voter waits for the prepare certificate | 32% |
| Meanwhile, the voter waits for the pace | 0% |
| Meanwhile, the voter waits for the commit certificate | 28% |

| Share of the nodes that finalized | In the first 90% | Later |
|---|---|---|
| Slowest tenth of the uplinks | 9% | 17% |
| Slowest tenth of the processors | 10% | 10% |
| Behind a symmetric NAT | 15% | 25% |
| Tenth that sent most | 11% | 4% |
| Within five epochs of a start | 0% | 1% |
| Missed the prepare certificate | 0% | 1% |
| Delta came after that certificate, or not live | 1% | 2% |

**Nodes still mostly wait, but the uplinks are now two thirds full.** The last tenth of the nodes delays no quorum. They are more often behind a symmetric NAT or on a slow uplink.

### What each change gained

Only the sum was measured on real processes. M is the mechanism's model alone, S a whole simulation, and C calculated. The gains overlap, and do not add up.

| Change | Its own gain |
|---|---|
| [Sketches leave before the lock](sketch-release.md). That ended the alternation, which a repair of the cap had caused | Epoch 15.3 to 13.5 s (M) |
| [Tasks follow shorter epochs](short-epoch-tasks.md) | Epoch 21.2 to 19.4 s, and 4% of `S` (M) |
| [Merges wait less for a late group, and their inputs precede operations](late-groups.md) | Epoch 13.1 to 12.4 s, and 12.6 to 12.3 (M) |
| [The delta precedes operations, and is repaired sooner](delta-latency.md) | Its last step 11.2 to 7.7 s or 8.7, and the epoch 14.7 to 14.2 (M), for 0.6 kB more |
| [Votes pass other control messages](uplink-waits.md) | 0.4 s an epoch (C) |
| [Finer cells, and reports without digests](vote-hops.md) | 0.2 s a phase (M) |
| [Relays of certificates get children by rate](relay-slots.md) | 0.26 s a phase (M) |
| [A silent or equivocating leader fails sooner](overdue-templates.md) | 3 to 6 s of such an epoch (S) |
| [Shorter joins, receipts and proofs](operation-bytes.md) | 15% of a body (C) |
| [Cheaper tests of paths](transport-bytes.md) | 0.2 kB (S) |

[Batched operations](deferred-operations.md) and [parts before their attestation](late-groups.md) failed.

### What stands in the way now

| Obstacle | Measurement |
|---|---|
| Bytes. **We aimed at 15 kB, and saved next to nothing:** earlier repairs spend what shorter operations save | 18.6 kB take the mean uplink 9.5 of the 14.5 s. Parts are 7.2 kB, operations 4.5, and certificates and votes 2.6 |
| The exchange | 29 s from the median sketch's attestation to the median delta, of which the last step takes 11. Voters wait 4.9 s for it |
| The vote phases | 4.9 and 4.3 s, against 3.7 each. With the delta in time, they would allow epochs of about 9.5 s |
| Idle trainers | Nodes train 63% of the time, against 69% before, since tasks leave room for the slowest of 64 groups |
| An era's end | Epochs of 16 s in its last 20 blocks, whose cause was not traced |

`S` of 4,000 nodes was not measured. It would be about 5 with epochs of 14 s and 4.5 with 17 ([calculated](short-epoch-tasks.md)); the goal of 8 is not in reach of this design.
The whole job needs about 1,050 epochs. They cost 1,300 core-hours at this compression, and about 650 at three times the true speed, where the machines lengthen each by 3 s.
