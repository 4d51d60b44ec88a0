# Aggregation and broadcast on home links

The [vote tree](vote-tree.md) and the [single broadcast](one-broadcast.md) have since replaced parts of this design.
All figures are simulated, with one seed each. A fifth of the nodes is public. Attackers are a tenth of the registry, and
all are public.

## Problem

Public nodes aggregated, relayed, answered polls and served address lookups for four other nodes each. The first version
never finalized epoch 1: a public node received 21 kB of lookups, 12 kB of address records and 18 kB of challenges and
polls in 60 s, and retries kept its budget empty.

## Options

| Option | Result |
|---|---|
| Only public nodes relay broadcasts | They sent 25 kB an epoch, and their quotas took 76 of 77 kB |
| Nodes that can punch holes relay, and a vote starts with two copies | Median epoch 11.8 s at 64 nodes. Kept |
| The first epochs have no task | 256 nodes open their paths within the cap. Kept |
| New aggregators in each epoch | 512 nodes with withholders: mean 20.3 s, and 4 of 14 epochs left view 0 |
| Aggregators last 32 epochs, inactive ones are replaced, and view 0 retries its votes | Mean 17.0 s, and none left view 0. Kept |
| Lasting aggregators for heartbeats too | Hostile ones could omit the same nodes until they are evicted. Reverted |
| Nodes that declare fast uplinks form the broadcast core | Attackers fill it in 0.7% of eras, against 0.07% (calculated). Reverted |

## Scale

| Nodes, under mixed attack | Groups | Median epoch | Votes and heartbeats sent per node and epoch |
|---|---|---|---|
| 64 | 3 | 11.3 s | 1.3 kB |
| 512 (withholders only) | 12 | 15.3 s | 1.0 kB |
| 4,000 | 64 | 33.7 s | 1.0 kB |

At 4,000 nodes the median node holds the delta after 23 s, and 114 windows in ten epochs exceed the cap, the worst with
114 kB. A node counts as active if it signs certificates, so an attacker that signs but does not aggregate is not avoided.
