# A newcomer's directory rolled a run back to epoch 0

**Found by** a study of faults on real processes, in 2 of 2 runs. The founders crashed before a newcomer had a block. On its directory,
`credits` and `export` answered with epoch 0, and `migrate` continued from there. A founder at epoch 107 followed, and its credit
became 0. Every command exited 0.

**Cause.** Three functions each read their own subset of the evidence for a finalized epoch, and none read the ticket.
[The check](migration-ignores-recorded-epoch.md) ran only on the node that created the successor.

**Fix.** `read_recorded_epoch` takes the latest epoch of the store, the vote log, `known-mesh.json` and the ticket, and every command
uses it. Creators and followers both need `--discard-later-epochs` to drop an epoch. The exception is the parent of the last vote,
whose entry a plain crash can lose; it causes a warning.

**Tests.** In `tests/cli/test_second_migration.py`: those that use `outdated_chain`, and `test_follower_refuses_to_drop_one_stored_epoch`.
