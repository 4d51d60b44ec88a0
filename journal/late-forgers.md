# Forgers that were never banned

## Problem

`loom demo` often banned only one of its two forgers, from about epoch 8. The suspects were the collection of
`FalseResult` evidence, its submission to the leader, and the room in a body.

None was the cause. The event logs of a real run show that each forger finished before its group's attestation in only
one of its first eight epochs (3 and 6), and was banned three blocks later (6 and 9). A node signs nothing once it holds
the attestation, and the test bed's forger inherited that rule. It trains and then forges, so it is usually late. In
the other epochs it sent no forgery, and no evidence existed.

## Options

| Option | Result |
|---|---|
| The forger signs after the attestation too | Chosen. The roots already check late votes. Three of three real demos ban both forgers in epoch 4, the earliest possible |
| Every node signs a late result that differs | Not built. An attacker would not comply, and a captured group could frame all of its honest members |
| Holders submit evidence with probability `16 / (10 * group_count)` instead of `16 / n`, one record each | Dropped. With the first option, the last ban of the first era moved from epoch 9 to 7 at 256 nodes, and from 6 to 7 at 1,024 (one seed each) |

Simulated with 10% forgers: the epoch of the last ban, for seeds 1 and 2.

| Nodes | `cpu_sigma` | Forgers | Before | After |
|---|---|---|---|---|
| 16 | 0 or 0.5 | 2 | 4, 4 | 4, 4 |
| 64 | 0 | 6 | 6, 7 | 6, 7 |
| 64 | 0.5 | 6 | 10, 10 | 5, 6 |
| 256 | 0 | The 16 and 14 of 26 that attest in the first era | 9, 8 | 9, 8 |

## What stays

Only 64 members of a group attest. At 256 nodes, the other forgers can neither forge nor be banned until an era makes
them attesters: 22 and 19 of 26 were banned after 40 epochs, before and after the change. A node that never signs its
forgery is not banned either. Bans only remove proven forgers; the threshold keeps forgeries out of the chain.
