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
