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
