# Transfers when tasks are long

Real 1.3B nodes waited 100 to 280 s for their inputs (gpu-epoch.md). The stand-in never shows this: its tasks take 2 s, its
messages have a few fragments, and the test bed did not limit downlinks. `benchmarks/gpu_links.py` simulates tasks of
180 s, and the simulator gained a tail-drop queue on each downlink. All figures here are simulated.

At 1.3B, with four groups of one node, six epochs took 1,556 to 2,642 s, of which the slowest node's tasks need about
1,150 s. With 20 Mbit/s downlinks, each of six runs had an epoch of over 1,500 s. docs/gpu.md has the present figures.
The earlier conclusion, that only the distrust rule mattered, was wrong.

| Cause | Change |
|---|---|
| Three senders on one downlink lose two thirds of their fragments, and only half of a message is repaired | Rate control: `network/congestion.py` |
| Transfer timeouts were shares of the epoch latency, so a hop was 7 s and a retry took up to 170 s | Transfer latency: at most twice the planned latency |
| A node that was still in its first task set its deadlines from the planned latency of 22 s, and dropped the slower groups | First task: its elapsed time raises the estimate |
| After a lost request, a node with one source waited 0.35 latencies | Retry: it asks that source again |

Each change was removed alone from commit 062c376. The table gives the seconds for six epochs of the 100M preset, whose
links scale with its size. Ranges cover seeds 1 to 3, with direct exchange and with gossip rounds. Development used seeds
11 to 18. A stall is an epoch of over 1,500 s.

| Version | Unlimited downlinks | Downlink equal to uplink | Lowest share merged in 3 epochs, with one founder 60 s late |
|---|---|---|---|
| None of the changes | 1,536 to 2,708 | 6 stalls | 19%, and a stall |
| Without rate control | 1,172 to 1,213 | 1,179 to 3,803, and a stall | 100% |
| Without transfer latency | 1,168 to 1,392 | 1,168 to 2,428 | 100% |
| Without first task | 1,177 to 1,216 | 1,162 to 1,616 | 19%, and a stall |
| Without retry | 1,172 to 1,213 | 1,180 to 1,215 | 100% |
| All four | 1,172 to 1,213 | 1,180 to 1,213 | 100% |

The retry gains nothing on these seeds. On the development seeds, it and the shorter wait for a proposed block's slices
together cut the worst run with limited downlinks from 2,456 to 1,299 s.

## Other options

| Option | Result |
|---|---|
| Repair without limit | Not built. Each of three senders would send a part three times, and a lying receiver could drain a sender's traffic cap |
| Limit concurrent downloads by a configured downlink rate | Not built. It needs a setting, and a wrong one stalls the node |
| Double a lowered rate in 2, 4 or 8 s | With six senders, the worst sent 41%, 33% and 33% extra bytes, and the last finished after 9.7, 9.3 and 10.2 s. **4 s** |
| Retry in every mesh | Rejected: one node of a fault-free stand-in mesh fell behind. There a silent source is probably just busy |
| Retry at once | The request could overtake the cancellation before it, and was then cancelled too: up to 110 s, found with seed 3. It now waits one hop |

## Left open

A sender does not repeat an offer. If a full downlink drops the only one, the receiver asks after 0.35 latencies. With
equal downlinks and uplinks, single epochs of 500 to 730 s still occur at 100M: in one of eight development runs with four
groups of one node, and at 062c376 in two of three runs with 16 groups of three. Lost offers are the likely cause; those
runs were not traced. Downlinks of five times the uplink caused no delay with 16 groups. 64 groups were not simulated.
