# One scenario format, home routers and a progress verdict

## Problem

The simulator and the launcher had separate settings, host draws, churn models and fault injectors, so a simulation did
not predict a real run. Neither translated addresses, so hole punching could not be tested. Both passed runs in which no
update merged: 96 nodes on home links finalized six empty blocks.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Format | Mapping scenario shares onto the simulator's settings: equal statistics, but other hosts and victims | `HostTable` and `FaultTimeline` decide everything; two small subclasses carry it out. The simulator's own settings remain for scripted tests |
| NAT state | One table per router: its hosts would have to run in one process | Each host has its own range of the router's ports |
| NAT on real processes | Linux NAT: needs `nft` and a namespace per router | The simulator's `RoutingTable`, inside the router process |
| `invalid_merge` | Recording which results some node computed: it accepted any group and residual, and needed every group in every shard | An independent replay from the finalized chain |
| Verification time | A charge per message: memoized checks would be free | Each cached result stores its modelled cost, which every caller pays |
| Nodes that are down | Counting those that are still catching up: a mesh that never resyncs would excuse itself | Only injected faults count |

## Adaptive attackers

Each has a test in which it succeeds once one rule is removed. Writing those tests found weak attackers twice.

- `steer_draws` first gained nothing even against a broken draw, because the honest core proposed before its parent was
  final. It then spent its omissions on relays and leaders together. It now proposes late and searches for each role
  separately. In the simulator it sees every heartbeat, which bounds what any aggregator can learn.
- `invalid_signatures` added only 1% of CPU time without any defence. At the stand-in's link rate an attacker can send
  about 15 messages a second, so the test gives it a 50 times faster link.

## What found the most

Campaigns on even, mostly public links passed almost every seed. Running each behavior alone on 64 nodes with home links
found six that halted the mesh, because attackers are then a third of the public nodes.

## Results after the redesign

| Method | Result |
|---|---|
| Simulated: `benchmarks/steered_draws.py`, 40 runs of 20 to 120 nodes, 10,120 epochs | 10% hostile nodes led 7.8% of the blocks (14.1% in the worst run) and held at most 11.1% of the registry. 3 of the 20 runs on home links evicted 4 running honest nodes |
| Real: `scenarios/adaptive-attack.toml`, and seed 2 at `time_compression=6` | In both, 95.7% of the updates merged and `loom verify` passed. Only P5 broke (2.08% and 2.24%) |
| Simulated: 256 campaign seeds of nine families, from seed 5000 | No safety violation. 24 broke P5, 11 missed progress, and 3 of the 6 `home_long_tasks` seeds stalled |
| Real: `scenarios/regressions/`, seeds 101 to 105, before the last fixes | 21 of 35 runs passed, but none of `churn-outruns-eviction` or `uneven-links-with-joiners` |

`honest_eviction` did not report those evictions, because it counts only nodes that finalize on time. In earlier runs
such nodes had the slowest uplinks and were 2 to 5 epochs behind. In the stall of seed 5004, 35 honest nodes were current,
and the registry of 53 needed 36.
