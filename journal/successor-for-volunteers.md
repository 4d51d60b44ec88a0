# Migrating a mesh of volunteers

**Problem.** With [one live protocol](one-live-protocol.md), every run of an earlier release must migrate. `loom migrate` was built for a few survivors
of a lost quorum. It had no default founders, each node needed a copied genesis, unused invitations became void, and all nodes had to stop at
one epoch. None of that works for 4,000 volunteers who read their mail on different days.

## One inheritance

Each genesis version converts its frozen state into one `Inheritance` of live records, and pure functions derive the genesis from it. The
command adds what only one node knows: addresses, the lowest loss, the options and a random seed. Genesis versions 3 and 4 convert
records by their encoding, so the stored runs' tests fail if a live record changes its fields.

## Who starts the successor

| Option | Outcome |
|---|---|
| The last registry | The default. No member files are needed, and nobody has to join. But nothing is finalized until two thirds have migrated |
| **A few founders, and the others join** | For large meshes. An inherited account needs no ticket. The run is paused meanwhile, since a few nodes are no sample of the registry |

A few founders used to get a plan for a few nodes, and lost `mesh.group_count`. The plan now keeps the old size. That matters for small models,
whose block body would shrink from 2,760 to 1,201 bytes. At 265 bytes per join, 4,000 followers need at least 384 epochs with the 1M model at a
`traffic_fraction` of 0.03, and 17 with the 1.3B model (calculated).

| 4,000 members, 12,000 accounts (measured once, synthetic keys, no open tasks) | 4 founders | 4,000 founders |
|---|---|---|
| `genesis.json` | 1.1 MB | 3.1 MB |
| Deriving it | 0.05 s | 0.22 s |

A URL needs `--run-id`. Anyone can create a genesis that names the old run as its predecessor, and a follower without the weights cannot check it.

## Followers with later epochs

[A follower must not drop epochs silently](bugs/ticket-epoch-ignored.md), but the old run goes on until too few members remain.

| Option | Outcome |
|---|---|
| Refuse every later epoch | Built first. Nearly every volunteer would need `--discard-later-epochs`, which then protects nobody |
| The founders stop last | Volunteers would need a second visit, after the last of them has stopped |
| Accept equal credit only | One absent member that returns and proves a task would make all later followers refuse |
| **Accept blocks that add no merged token, steering or ban, and only credit that is provable in the successor** | Chosen. The follower prints the epochs |

The genesis lists the last epoch of each earlier run, so this also holds for a node that missed a migration. Releases 0.2.0 and 0.3.0 recorded only the
direct predecessor's, so for their earlier runs the command can only warn.

## Invitations

The successor inherits the table of used invitations, and each earlier run's id with the offset of its epochs. The invitation's signature selects the
run. Ignoring the offset was simpler, but the table forgets expired invitations, so a used one would have been valid again. For the same reason, the
invitations of a run that release 0.3.0 had already migrated stay void: that successor has no record of their use.

## Vote logs

A founder whose store [has no origin](bugs/copied-store.md) needs `--first-start`. The node that creates a successor cannot have voted in it, so giving it
a log looked safe. It is not: if that directory is a copy, the original follows later and gets a second log.

## On real processes

Seven nodes of each release, with a model of 10,800 parameters on four shared cores, trained, banned one and paused. Two founded the successor while the
others went on. Four then followed by URL, and an unused invitation of the old run joined. After `steer resume`, every member but the banned one earned credit. One run each:

| | 0.3.0 | 0.2.0 |
|---|---|---|
| Continued epoch | 140 | 152 |
| Followers' last epochs | 248 to 261 | 216 to 228 |
| `loom migrate`, with the interpreter's start | 5.3 to 6.2 s | 4.9 to 6.4 s |
| Exported weights, credit and bans | Equal | Equal |

`tests/cli/test_released_migrations.py` repeats this from the stored runs. There, a member that was killed has 18 open tasks, and proves the 4 that it ran.
No migration of more than eight processes has been run.
