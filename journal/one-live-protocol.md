# One live protocol

**Problem.** [Protocol 2](protocol-2.md) ran beside protocol 1. `has_protocol_2` occurred on 55 lines in 23 files, no record could
gain a field, and a planner that was one byte different rejected every stored genesis as damaged.

**Choice.** The live rules are those of genesis 5 and protocol 3 alone. Earlier runs open through frozen rules.

| Question | Rejected | Chosen |
|---|---|---|
| How does an upgrade end a run? | Stop the tasks, settle credit and audits, then finish: up to three draws of auditors without training, and the ready 85% can shrink meanwhile | The activating block is the last. Open credit stays provable; pending audits are dropped, as in any migration, and `loom verify` covers their updates |
| How is an edited plan detected? | Recompute it on decoding, which ties every reader to one planner. Recompute it only at a node's start, which lets other commands use a damaged plan | `plan_checksum` over the plan and its inputs |

Each era's plan is still part of the state root, so a changed planner needs a new protocol.

A registry of four evicts nobody, so one stopped node blocked every upgrade and adoption. After twelve misses, which would evict it
elsewhere, three ready nodes now suffice.

**Cost.** An upgrade pauses training and changes the run id. The new version changed every simulated run id, and so every seeded draw.
