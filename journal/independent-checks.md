# Independent checks of version 0.2.0

A model that wrote none of the protocol ran these on real processes, unless labelled. [The soak](soak.md) has its own entry.

## Promises on three machines

`scenarios/machine-faults.toml`: 64 nodes, one gossip round, home links, churn and six attackers. One machine was cut off for
25 s, which leaves no quorum. Later, machines lost power and their unsynced writes. The checker cannot see a partition between
machines, so its times were added to the history. Each row is one run.

| Code | Power loss | Result |
|---|---|---|
| `19855a0` | Two machines | P1 to P4 and P6 kept. 2.79% of the model size, without the partition's renewals. Epochs were slow for 20 blocks |
| `a392cf7` | All | P1 to P6 and progress kept; 1.88%. Three empty blocks, and normal epochs after nine |
| `7391cd7`, seeds 1 and 2 | All | P1 to P6 and progress kept; 1.47% and 1.67%, or 2.82% and 2.40% without renewals. Three empty blocks, of up to 63 s |

On one machine, `adaptive-attack.toml` at `7391cd7` kept P1 to P4, P6 and progress, and banned no honest node. It broke P5 14 times,
with up to 2.62%. At `a5c7901`, `churn-outruns-eviction.toml` finished but reached 2.11%, and `restart-all-stops-training.toml`
merged 36 of 48 updates.

## Faults of `ed5b38b`

Each script or scenario was run at that commit.

| Fault | Observed there |
|---|---|
| Steered draws (simulated) | 12 attackers of 120 reduce the registry to 17 |
| Sibling blocks (simulated) | 19 honest bans; merged updates fail replay |
| Stale base, consensus seed 200904 (simulated) | A task on checkpoint 0 at epoch 10 |
| Cheap denial of service | 108 kbit/s fill the event loop; a block takes 37 s |
| Reflection (simulated) | 36 to 39 times the attacker's bytes |
| Nonces | 1,000 messages and a restart after 10 s repeat one |
| Credits, status and errors | `?epoch=10` returns 13, without keys; a password is printed |
| Churn outruns eviction | Halt at epoch 26 of 36 |
| Restart of all nodes | 24 updates in 16 epochs |
| Stale leave | The restarted node is removed, and the mesh halts |
| `tokenizers` 1.0 | `AttributeError` |
| 27 scripts on commands, disks, mirrors and addresses | All fail |

26 of those scripts pass at `fd74e4f`. The last waits for a proposal in view 0, which templates have replaced;
`tests/storage/test_stores.py` flips the same bit.

## Choices of each role, on the changed mechanisms

| Role | Choice | Influence |
|---|---|---|
| Third leader | Fail, so that the default block follows | One more candidate for the beacon, like withholding. The model of P2 covers any block in any view |
| Witness | Report a live node | Six hostile witnesses of ten (1.5e-4 at 10%), and four omitted heartbeats |
| Member | Declare a false speed | Moves the deciding rank of its group by one. A depleted group's task can be halved |
| Newcomer | Generate keys until it is a replica of a segment | Displaces no honest replica, but readers ask more hostile ones first. Not tried |
| Any node | Send just under its quota, so that a victim's accounts close | Simulated with 6 of 64 and 26 of 256 nodes against leaders and relays: 100% merged, median epoch at most 7% longer |

## Parsers and commands

Structured mutations, for 20 s per parser, of a genesis, member file, steering change, key file, shard manifest, invitation and
export caused no traceback in 66,000 inputs. `loom verify --model` accepted any `config.json`, and now compares it with the genesis.

`benchmarks/commands.py` at `fd74e4f`, on four cores; median seconds of two runs:

| Command | Small | Ten times larger |
|---|---|---|
| `demo`, `cluster run` | 48, 23 | 92, 84 |
| `init`, `admit`, `plan`, `data prepare` | 1.4, 2.1, 0.6, 0.5 | 7.8, 2.4, 0.5, 0.9 |
| `export` from a URL, from a directory | 4.1, 4.6 | 8.1, 10 |
| `verify` | 13 | 95 |
| `replay` of epoch 10 and 100 | 6.7 | 81 |

`replay` recomputes the group's residual from the start of its era. `invite`, `steer`, `credits`, `trial` and `migrate` were not timed.
