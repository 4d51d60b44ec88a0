# Downloads in an old mesh of 4,000 nodes

**Problem.** After 324 blocks, 290 of 4,000 nodes were unregistered, and one more with each block (real). A newcomer received about 55 kB an epoch. From block 310 on it
takes a state and a snapshot, which had never run at this size. [The earlier entry](steady-churn.md) has the design that this one corrects.

## Demand and supply

| Per epoch of 20 s | MB | Source |
|---|---|---|
| 3.3 downloads at block 700: a snapshot of 1.7 MB, a state of 1.2, later epochs and headers | 12 | Calculated |
| Spare bytes below the exchange's level, within the uplinks: punchable, public and symmetric nodes | 12.3, 6.1 and 7.3 | Real windows, blocks 96 to 143 |
| Served then, to about 130 downloads | 4.5 | Real |
| Served with the first four changes below, to about 200 downloads, in epochs of 29 s | 11 | Real, with snapshots forced from block 32 |

The bytes were there, but each server stopped at 6.9 kB unless it had 16 kB more, and always at 11.6 kB. Both limits date from small meshes.
So the nodes that could give most gave no more than busy ones, and public nodes gave most of all.

A smaller registry costs little speed (calculated): 3,200 nodes still form 64 groups, whose threshold is 46% of a group instead of 43%. Attackers are public, and so
download from the idle nodes behind symmetric NATs. They stay near 385, which reaches 15% only at 2,570 nodes. **So downloads may wait, but must not cost the epoch anything.**

## Changes

`python -m benchmarks.downloads scenarios/benchmark-4000.toml --node-count 128 --epochs 60`, simulated, one seed each. Twelve newcomers start together, with the
sizes of block 700. Epochs took 28 s in every row, and no window exceeded the cap. Two runs of nearly the same code differ by up to 7%.

| Change, cumulative | MB received in the first 23 epochs | Live after 43 epochs |
|---|---|---|
| During a skip to a trusted hash, the skipped entries are fetched only while the state stalls | 13.1 | 1 of 12 |
| A server's only limit is its spare bytes | 21.1 | 9 |
| Retries of paths renew with each epoch of the mesh | 23.0 | 11 |
| Three of four sources of a state are not public | 21.5 | 12 |
| A busy server's quota goes only to a download that it has known for 24 epochs | 19.4 | Not measured |

- **Skipped entries** took about a quarter of a newcomer's chunks during its skip. In this short chain they even overtook the state, so the code before has no comparable row.
- **Retries** had a token bucket that slowed within each traffic window, and a catch-up is one window. After some dozens, a source whose path had failed once was lost for good.
- **The order of sources** cannot show here, since 128 nodes have only 74 others. It is meant to leave the public nodes to the 16% that can reach no other.
- **The quota** had let any node with a usual window of 41 to 51 kB fill it to 55 kB, above the level at which uploads for later blocks wait. Such nodes sent a quarter of the bytes, and serving pushed 3.5%
  of all windows over that level (real). The last row pays 10% of the supply to end that, and gets it back when downloads starve.
- **After an overdue epoch,** servers defer newcomers for one more. In a real series of failed epochs, each window had begun with 5 kB of chunks, some of them for voters. Its effect was not measured.

| Tried, simulated | MB, against 23.0 |
|---|---|
| More admitted downloads, until 75% of the spare bytes are used instead of 25% | 23.4 |
| The same, and six queries a round instead of three | 21.5 |

Not built: newcomers that serve each other. Their idle uplinks have 13 MB an epoch, but two unregistered nodes behind NAT have no directory node.

## Repair began everywhere at once

Extra holders repaired an epoch once under half of the registry were its voters. By the scenario's own departures, the founders fall to that after 5.3 hours (calculated), near the end of the
benchmark. Then about 1,000 nodes would each have requested at least the 1.1 MB of the first segment's entries: 90 epochs of all downloads.
Now each has its own threshold, from 50% down to 35%. The holders stay above half, and repair follows the rate at which voters leave, at about 350 nodes an hour (calculated).

## A long run

Simulated, with the first four changes: 140 nodes, 90% churn an hour, a checkpoint of 0.9 MB, eras of 32 and 448 epochs, in which 130% of the nodes left. Snapshots began near epoch 150.
The registry stayed at 132 to 141, with 12 to 14 attackers. No window exceeded 70 kB, no promise broke, and every sampled epoch kept at least 89 honest holders. A download with a snapshot took 295 s at the median, and at most 546.

Epochs grew from 10 to 13 s while serving rose to 3 kB a node. No run without downloads shows how much of that they caused. Voters never fell to half, so only unit tests cover the gradual repair.

**Wrong guesses.** I expected too few queries to limit a download, because their rate predicted the real 55 kB. The limits of the servers predicted it just as well. My first benchmark
replaced 13% of the founders every ten epochs, faster than evictions, and halted the mesh.

## What remains

- Supply and demand are about equal at block 700, so expect 3,500 to 3,700 registered nodes (calculated), and 7 to 20 minutes per download (real). Nodes behind NAT wait longest.
- A newcomer sends 0.55 MB per download (simulated). It repeats its ticket every minute to each peer that it contacts, and each query over an expired path costs a public node a lookup.
- Refused requests count against a requester's rank, so downloads of one burst end together instead of in order.
- A state comes only from founders and from the peers in the invitation. Once most founders have left, those few serve all of it.
