# Where the time goes

`benchmarks/time_table.py` makes these tables from the event logs of real processes on `benchmark-4000.toml`. A phase's cell is the median over the epochs.
Training, sending and the voter's waits run side by side, so the shares do not sum to 100%. "Sending" is the bytes over the node's own uplink rate.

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
