# Task sizes that follow the epoch

## Problem

In [the run of 512 processes](real-speedup.md), tasks filled 53% of the time. All groups had one size, and the slowest group
paced the mesh. Simulated groups trained at 148 tokens/s at 512 nodes, and at 130 at 64. The threshold-th fastest member
allows about 212. The default task lasted one link roofline: 2 s at 1.3B, beside 4 s of fixed work.

## Decision

A size is a duration times a speed times a correction; `chain/task_sizes.py` and `membership/task_meter.py` have the rules.

- **Duration.** A leader declares the time from its own group's attestation to the block, per epoch. That excludes its
  group's training, so the loop has no gain while all groups are alike. The chain moves 5% towards each declaration, which
  tracks their median without storing them.
- **Floor.** Six times the time for a delta. A task's fixed cost is about as long as that: 25 ms against 20 ms at 1M
  (measured), and 6.0 against 5.8 core-seconds at 1.3B. Without it, sizes converge to `speed * (duration - fixed cost)`.
- **Speed.** That of the member an eighth of the group behind the threshold, among those present at the last reset.
- **Correction.** A group attests its own lateness with its usual threshold.
- **Weights.** Gradients are normalized per task, so sketches are weighted by the root of their task size. With sizes 10 and
  30, `S` rose from 1.64 to 1.81 and 1.85 (two seeds, no network); equal sizes give 1.81 and 1.88.

## Measurements

Simulated with `benchmarks/epoch_time.py`, from epoch 14, one run each. The overlay changed between the blocks of rows.

| Nodes, groups, seed | Sizes | Tokens/s per group | Mean epoch | Merged |
|---|---|---|---|---|
| 64, 3, 1 | Fixed, 9 s | 152 | 14.8 s | 97.7% |
| 64, 3, 1; 2 | Following; lateness by leaders | 182; 169 | 9.5 s | 100% |
| 256, 6, 2 | The same | 165 | 10.0 s | 100% |
| 512, 12, 3 | The same | 169 | 14.5 s | 100% |
| 256, 12, 2 | The same | 144 | 14.0 s | 100% |
| 256, 12, 2 | Attested lateness, with false reports at the start | 141 | 13.0 s | 100% |
| 128, 6, 4 | Final rules | 169 | 8.6 s | 99.9% |
| 512, 16, 3; epochs 20 to 50 | Final rules | 184 | 15.8 s | 100% |

The last run merged 2,945 tokens/s, but three of its windows exceeded the cap, by up to 4%. Oracles had reached 196 at 512 nodes over 26 epochs, by sizing for the threshold-th signer itself. Over 800 modelled epochs
that gave 165 and 42 resets, because slower members lose their private state and cannot replace one that crashes.

The reserve, calculated for 3,000 eras with 5% non-signers and 30% churn an hour. Each cell has the tokens/s, those that
remain if a reset costs 14 epochs of learning, and the resets per group and era.

| Threshold of members | Reserve 1 | 3 | 5 | 7 | 9 |
|---|---|---|---|---|---|
| 11 of 21 | 200, 187, 0.8 | **187, 184, 0.2** | 167, 166, 0.0 | 142, 142, 0.0 | |
| 16 of 28 | 185, 166, 1.2 | **180, 173, 0.4** | 167, 165, 0.1 | 150, 149, 0.0 | |
| 23 of 43 | 187, 161, 2.1 | 190, 175, 1.0 | **185, 178, 0.4** | 177, 175, 0.2 | 166, 166, 0.0 |
| 26 of 63 | 218, 183, 2.1 | 227, 205, 1.0 | 226, 216, 0.4 | **221, 217, 0.1** | 213, 212, 0.0 |

The best reserve is a tenth of the group, and the optimum is flat. An eighth also covers attackers that all withhold.

## What failed

- **Sizes by declared speed alone, for a stated duration:** 1,731 tokens/s against 1,721 with fixed sizes, where we expected 15
  to 35% more. Split training votes and a limit on overlap hid the gain.
- **Lateness in the leader's declaration.** A group leads once in as many epochs as there are groups. Until then it slows the
  mesh, the other leaders measure that wait, and all tasks grow: epochs went from 12 to 19 s with 12 groups. A low quantile of
  the declarations would let a tenth of hostile leaders cancel all growth. A bit in the training statement would split its votes.
- **Late if the epochs exceed the plan.** Equal machines have no slack, so all reported lateness after any long epoch: 1,763
  tokens/s on eight nodes. Comparing the group's own time per task gave 1,864.
- **Lateness from the first tasks.** They wait for new paths, so 11 of 12 groups shrank by 8% for 40 epochs.

## Members that fall behind

A member idled once its backlog exceeded 4 without spare time, and then never measured that its load had ended. It now
continues up to a backlog of 24 if it kept up within 64 epochs. Real processes, 16 epochs at a sixth of a core: 27 credits in
the 24 epochs measured afterwards, against 23 or 24 of the others. Members that never keep up still stop, since late results cost operations.

Even so, 512 real processes put 4 to 6 late proofs into each block. Lagging members now claim a period once they have
finished it and prove every 24 epochs, and collectors are members that keep up. In 77 simulated epochs of 128 nodes, late
proofs fell from 40 to 12 and receipts from 208 to 180. The chain held 1% less credit at that moment.

## The end of a run

A run waited four attempts for any member without credit, such as a forger: 18 blocks after the demo's 16 epochs. All periods
now close with the last task, and one attempt suffices if it credits a threshold. Proofs after the end cover the others,
a task that is still running included. A demo of 8 nodes and 16 real processes each ended after 4 blocks. A pending audit still holds the end.

## Eight trusted nodes

Simulated, epochs 30 to 70. The roofline is 2,048 tokens/s.

| Payload | Depth 3: tokens/s, epoch | Depth 2 |
|---|---|---|
| 12 kB | 1,864, 11.2 s | 1,994, 10.2 s |
| 16 kB | 1,907, 12.6 s | **2,006, 12.1 s** |
| 17.4 kB, about the most that the cap allows | | 2,014, 13.2 s |

Without a network, 1,550 epochs of 25 sequences at 16 kB and depth 2 reach 0.9625 on `code_tune`: `S` = 3.88 per task token, or
3.8 at the simulated rate (calculated, one seed). The scenario has 1,450 epochs. No real run has reached the target yet.

## Where the tokens of a long run go

`benchmark-64.toml` with churn, seed 1, simulated for 200 epochs. Groups merged 653 tokens/s of a roofline of 812.

| Loss | Share | Cause |
|---|---|---|
| The pace is below the threshold-th member's | 9% | The reserve. After a reset, the pace was ranked anew and still had the correction of -12 to -19 points |
| Tasks are shorter than the epoch | 10% | Seven failed views; groups without a reserve; and 40 epochs of 12 s on saturated links, in which the bound on declarations kept tasks near 10 s |
| Omitted updates | 2% | Three groups fell below their threshold, for five epochs each |

The start of an era cost no tokens. The real run's 492 tokens/s had a roofline of only 648, so most of its gap to short simulations was fewer or slower groups.

| Change | Result |
|---|---|
| A reset that lowers the pace counts against the correction, and voids earlier lateness. Declarations may follow the epoch to 1.5 times the needed time, less 3% | 663 tokens/s, in epochs of 10.2 s instead of 10.9 |
| With few groups, the 80th percentile of the samples replaces the median. Four groups now also merge in a round | 709 tokens/s of 838, over 130 epochs |
| The same at 256 nodes in 12 groups, over 27 epochs | 2,104 tokens/s against 2,031 over 17, of 2,461 |

**The duration had no restoring force.** While training paces the mesh, a group measures the epoch itself, so tasks stayed at the bound on declarations. A
declaration is now a share of the measurement. By `cli/speedup_model.py`, a task that is 1% longer costs 0.16% per token with 4 groups, 0.31% with 16 and 0.55% with
64, so the share falls from 0.97 to 0.91.

**A task that follows the epoch amplifies the exchange's latency** 1.4 times. In 133 real epochs of 4,000 nodes, operations lengthened the epoch from 21 to 35 s, and tasks
followed from 17 to 30 s. With 64 groups they now stop at the needed time, or at 0.8 of the epoch.

Paying back a slower member's backlog after each departure would avoid the resets. It ends at the same pace as the fixed reserve (calculated), so it was not built.

## Open

- Where the floor or `mesh.task_seconds` exceeds the network's time, nothing paces the mesh to the duration. It runs at its
  slowest group's deciding member, and the reserve falls behind slowly.
- A member as fast as the pace earns with a constant lag after a spike, but signs again only in the next era.
- At 256 nodes, training is the critical path for 10 of 11.6 s. Shorter tasks would gain per token what they lose in idle time (calculated).
- The duration needs 14 blocks to double, and a successor starts from the first guess again.
- Dealing members to groups by speed gains 2 to 3% (calculated), and is not built.
