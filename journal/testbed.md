# The test bed's network and checker

## Problem

P5 needs IP-level byte counts and throttled uplinks for up to 4,000 processes on many machines. The test kernels have
`tbf`, veth and TUN but no `netem`, the images have neither `nft` nor `iptables`, and the machines route only their own
addresses.

## Options for the network

| Option | Result |
|---|---|
| veth pairs on a bridge, `netem`, and NAT rules for outbound-only nodes | Not built: it lacks latency, loss and NAT on these machines, and named namespaces outlive a killed launcher |
| Throttling and counting inside the node | Not built: the checker would trust the meter that it is meant to check |
| An anonymous namespace with a TUN device per node, and one router process per machine | Chosen |

A TUN device has no link header, so its counters are IP bytes. The same router serves the unprivileged mode through
loopback sockets, and tunnels between machines over one UDP port. With 134 nodes a machine at 15.6 kbit/s it used 0.2
cores, and its worst delay was 77 ms in 17 s epochs.

`tbf` alone would flatter the results. Its bucket must hold one packet, so a paced sender's datagram passes at once
instead of taking 0.36 s (700 bytes at 15.6 kbit/s), at every hop of a vote. The router therefore adds the
serialization time itself, and `tbf` remains as an independent bound on the rate.

Forking after preloading gave 110 MB a node with the 1M model (134 nodes in 15.0 GB), against a resident size of about
340 MB each.

## Decisions in the checker

- Link counters are read in the node's process when it logs a finalization. Polling them from the launcher would
  shift bytes between windows whenever the machine is busy.
- P6 is checked per epoch, not per fault: between two finalizations, a quorum of the registry must have been running
  and on one side of every partition. Churn would cut per-fault intervals into pieces too short to hold an epoch.
- Losses and the replay wait until the mesh has stopped. During the run, a machine asks for one block, one status and
  two signers' deltas per epoch.
- Two runs with one seed draw different batches after the first changed leader. `benchmarks/fault_free_loss.py` trains
  on the recorded run's own batches instead. For a run that lost no slice, it gives the recorded loss.

## Mistakes

- A resumed machine first took its run time from the wall clock. With an hour of skew and a power loss on all machines,
  one epoch was reported as 3,632 s, which also inflated its traffic allowance. It now uses the monotonic clock.
- A history checked by a later release, whose settings had a new field, got another run id and so "broke" P1 and P2.
  That is now an error.
- No promise covers a node that never catches up, and the first fault run had one. The report now lists such nodes.
- On a replacement machine, the observer asked the new, empty nodes for deltas that their destroyed predecessors had
  signed, and reported P1 as broken. It now takes a node's start epoch from the other machines' progress.
- A node that stopped in mid-resync was charged only for the epochs that it had applied, although it downloads far
  ahead. One had 1.21 MB for a gap of 180 epochs with 2 applied, and was reported at 2.12%; another that finished the
  same gap with 2.36 MB passed. Such a window now gets one cap per epoch of the gap, the least that finishing would
  have given it. This accepts histories that the earlier rule rejected, and `lagging_nodes` still lists the node.

## What the runs found

All on real processes, with seed 1. The commit is the head of the working tree that was run.

| Commit | Run | Finding | Outcome |
|---|---|---|---|
| `e0c4fa4` | `faults` | A node paused for 20 s never caught up | Gone after catch-up was rewritten |
| `e0c4fa4` | `faults` | 72 s to recover from a kill of all nodes, because each re-applied 29 deltas | 12 s with more frequent local snapshots |
| `597a0ae` | `churn` at 90% an hour | P5 reported as broken (2.97%) under the earlier rule for interrupted resyncs. A newcomer on a slow uplink received 2.06 MB for a 0.7 MB chain; late replies were discarded | Late replies are accepted; not rerun at this rate |
| `843a040` | `churn`, 370 epochs | P5 broken twice (2.07%) in one epoch with a late commit certificate | Transfers stop earlier; 1.82% over 180 epochs |
| `843a040` | `churn`, 370 epochs | 22 of 110 newcomers finished syncing; the registry fell to 71, with 59 genesis identities | Open |
| `843a040` | `machine-faults`, with a destroyed and replaced machine | P4 broken: six of ten empty nodes trained on checkpoint 0 at epoch 71 | Changed in `e286638`; see `promise-check.md` |

The churn limit looks like one of capacity: 0.25 newcomers an epoch each need 13 kB per epoch of history, which at 150
epochs is about 5 kB an epoch from every reachable node. The loss did not suffer: over epochs 335 to 339 it was 0.8127,
against 0.8122 without faults on the same batches.

In the P4 failure, the 21 other nodes had been a bare quorum for 80 s. Three confirmations of epoch 0 let a node with
an empty disk count as caught up, and the empty nodes could supply those to each other. `empty-disks` did not
reproduce it on one machine, with outages of 1 s and 45 s.

Under attack on 32 nodes (`8d48739`), 96.6% of in-time honest work was credited with `flood`, `malformed`, `oversized`,
`corrupt_data` and duplicated keys, and 99.0% with `censor`, `evict_honest`, `withhold_data` and `attest_selectively`.
Both losses were within 0.9% of the fault-free reference.

A first run of `slow-auditors` went from 7.7 s to 9.9 s an epoch, while other jobs raised its machine's load average to
147 on 32 cores. It was repeated on machines that ran nothing else.

## CPU per node

With 64 nodes on 8 cores at three times the true speed, the cores were saturated. Per node and epoch, on real processes:
applying the delta took 0.15 s, the event loop 0.11 s and the task 0.06 s, so emulating a slow task saved almost nothing.

| Option | Result |
|---|---|
| Share checkpoints and signature checks, without waiting | Not built: it takes that work off the critical path, and flatters the epoch time |
| The same, but each node waits for the measured CPU time over the time compression | Chosen as `cpu.shares_results`. Thread CPU time fell from 0.33 to 0.16 s, and private memory from 116 to 81 MB (16 nodes, one run each) |
| Share task results too | First skipped, because 64 nodes of 64 groups repeat only a third of their tasks. Added when tasks took 55% of the CPU time with 512 nodes. 64 nodes in 3 groups then used 0.17 s |
