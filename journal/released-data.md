# Opening and continuing runs of genesis version 2

Version 3 replaces the chain rules and the learner. A stored run must still give every epoch's weights, certificates and
credit, and must be able to go on.

| Option | Outcome |
|---|---|
| Convert each epoch to the new format | Impossible: certificates sign the old bytes, and old deltas need the old bases |
| Store all weights during the migration | Needs the old learner anyway, and one snapshot per epoch |
| Branch on the version in the live code | Every later change would have to keep two sets of bits |
| A frozen reader, and a successor run (chosen) | The old directory opens unchanged, and is never rewritten |

The frozen ledger omits leaders, relays and stored states, which no certificate check needs. It could not omit signature checks
or audits: an invalid operation is skipped, and a jury's verdict can ban, so both decide credit. The frozen learner omits
threads, packed arrays and fused kernels. It replays all 170 updates of three committed runs bit-exactly. Those runs have
joins, evictions, verdicts and bans. Three simulated runs of the old release, with real signatures and 30 epochs each, covered
every other operation but `Forgery`; registry, bans, credit, eras and audit counts agreed in each epoch.

A lost quorum needs the same successor, so one command serves both. We first planned to move the old store aside, which takes
several renames and leaves states that every reader must understand. Now the successor's store has its own name, and one
atomic replacement of `genesis.json` commits. The test copies the directory at each of its own syncs and repeats the migration.

Nodes stop at different epochs, so they would derive different successors. One node therefore derives it, and a successor that
has finalized nothing can be replaced.
