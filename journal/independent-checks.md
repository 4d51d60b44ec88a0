# Independent checks

## Version 0.4.0

A model that wrote none of the code ran these on real processes, on one loaded machine. The code of `237f4c61` is final.
They found no fork, lost epoch, wrong weights, wrong credit or ban of an honest node.

### Records

Clients read every HTTP route of every honest node while nodes were killed, suspended, cut off, replaced, and restarted with old or empty
disks. Each run was then ended under faults. A router outside the nodes emulated NAT, a quarter of it symmetric, and counted IP bytes.
The checker imports no code of the product. The model has 37,024 parameters, the cap is 104 kB, and the attackers are the test bed's.

| Code | Nodes | Behind NAT | Attackers | Groups | Upgrade | Blocks | Requests | Faults | Windows over the cap |
|---|---|---|---|---|---|---|---|---|---|
| `8914ffae` | 11 | 50% | 0 | 2 | Yes | 62 + 128 | 21,603 | 28 | 2 of 1,716 |
| `8914ffae` | 21 | 50% | 1 | 4 | No | 89 | 16,462 | 13 | 0 of 1,627 |
| `9ed5b8d6` | 70 | 80% | 7 | 4 or 5 | No | 293 | 66,523 | 38 | 4 of 17,426 |
| `5a369f5d` | 30 | 75% | 3 | 4 or 5 | Yes | 106 + 38 | 29,233 | 21 | 3 of 3,538 |
| **`237f4c61`** | 66 | 80% | 6 | 5 | Yes | 73 + 75 | 41,248 | 32 | 12 of 8,177 |
| **`237f4c61`** | 14 | 50% | 0 | 3 or 4 | No | 189 | 21,395 | 17 | 0 of 2,372 |

Requests include those to stopped nodes. The last record also killed all nodes, killed half, left a bare quorum and dropped 15% of the packets.

| Promise | In the two records of the final code |
|---|---|
| P1 | Held. Each certificate has a quorum and a valid signature, sampled parts have over `f` holders, and no node went back without a lost disk |
| P2 | Held, over all statuses, events, checkpoints and states |
| P3 | Held. `loom verify` replays all three runs |
| P4 | Held |
| P5 | Held outside pauses. All 12 larger windows, with up to 147%, lie in two partitions without a quorum. They lasted 4.9 to 5.9 nominal epochs, which the renewal covers |
| P6 | Held. Every fault was followed by new blocks, with the node registered again; the slowest took 139 s |
| Answers | Weights, parts, states, proofs and credits match the certified blocks. No node reported a stale tip as current, and no alarm was raised |
| Credit | At the end, all nodes report the same credit. It covers every merged task of a running node that kept its store, and exceeds no node's tasks. Three nodes that lost their stores lack 2 to 5 credits from the run before the upgrade or its start |
| Delay of credit | **Not held,** as the README says. Among 14 nodes, 33 tasks took over five epochs, up to 12. Among 66, tasks took 2 to 27 |
| Evictions | No node without a fault was removed. The checker flagged one whose disk was erased just before the successor's first block |
| Upgrade | One successor, which starts from the last weights and keeps credit and bans. Every running node followed it by itself |
| Status | **One wrong reason.** A node that finishes a task late says until its next block that it did not run the task. The credit arrives |

At `9ed5b8d6`, 48 requests for old weights exceeded 60 s without status 429, while all nodes recomputed them on six cores. That record also reports two
failed recoveries, because the recorder started an attacker twice. Its honest nodes had recovered 14 s after that partition.

### Two events at once

Each row is a record of eight nodes, half of them behind NAT, at `c09340cc`. None forked, or lost an epoch or the credit of a node that kept its store.

| First event | Second event |
|---|---|
| Upgrade | All nodes are killed twice; a partition; a paused run; a newcomer that stages afterwards |
| Upgrade | One node is suspended, one offline and one leaving. On starved cores, the first two needed 110 s to catch up with epochs of 0.7 s; a second run needed 54 s |
| Upgrade | A disk is lost at the last block; later a directory and a key backup of the old run are restored. The directory needed 104 s, the key 90 s |
| The last task | All nodes are killed; one crashes, one leaves and one joins |
| An adoption | A crash and a lost disk |

Raising `final_epoch` during the last blocks was tried twice. Both changes came too late, and `loom steer submit` said so.

### Earlier bugs

Testers of 0.2.0 and 0.3.0 left 136 scripts, each of which shows a bug of its release on real processes.

| Scripts | Code | Result |
|---|---|---|
| 129 with a few nodes or none | `8914ffae` | 128 pass. With a diverged run of 0.1.0, `verify` and `export` work, but `migrate` refuses weights of 1.8e9, so that script fails |
| 80 of those again: forks, lost data, wrong answers and halts | `9ed5b8d6` to `237f4c61` | All pass; only 10 ran on the final code |
| 7 with 100 nodes or more | `d7417965`, `237f4c61` | Five pass. That of a second adoption had passed its first adoption when it was stopped, and one was not run |

- Two scripts exceeded a timeout of their set-up on shared cores, and passed later. One of them, the handover of 900 epochs by seven founders, did so twice;
  it passed at `237f4c61` on four cores of its own.
- Four scripts were ported with their conditions unchanged: two decode a checkpoint, one counts accounts, and one reads the steered settings. The large ones
  use `--device numpy`, to fit in memory. Three earlier ports were kept. One of those accepts more credit than the owner had seen, up to its tasks.

### Not run

- The script of a large state, which needs 200 processes, and the scripts' controls. Most scripts ran once per commit, which does not exclude a race.
- Records with over 70 nodes, several machines, a GPU, a full or damaged disk, or an attacker that floods.
- An upgrade to a release with other rules. The next release was a copy with the next protocol number.

## Version 0.2.0

A model that wrote none of the protocol ran these on real processes, unless labelled. [The soak](soak.md) has its own entry.

### Promises on three machines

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

### Faults of `ed5b38b`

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

### Choices of each role, on the changed mechanisms

| Role | Choice | Influence |
|---|---|---|
| Third leader | Fail, so that the default block follows | One more candidate for the beacon, like withholding. The model of P2 covers any block in any view |
| Witness | Report a live node | Six hostile witnesses of ten (1.5e-4 at 10%), and four omitted heartbeats |
| Member | Declare a false speed | Moves the deciding rank of its group by one. A depleted group's task can be halved |
| Newcomer | Generate keys until it is a replica of a segment | Displaces no honest replica, but readers ask more hostile ones first. Not tried |
| Any node | Send just under its quota, so that a victim's accounts close | Simulated with 6 of 64 and 26 of 256 nodes against leaders and relays: 100% merged, median epoch at most 7% longer |

### Parsers and commands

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
