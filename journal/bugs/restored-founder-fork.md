# A restored founder finalized a second chain

**Found by** three independent testers, of history, storage and recovery. A founder restored from `node.key` and the `*.json`
files finalized epochs 1, 2, ... again under the same run id. A tester of the core saw it train on checkpoint 0 too.

**Cause.** A founder without a vote log created one if its peers confirmed an empty chain. The genesis set their number, which
is zero for one founder.

**Fix.** A node never creates the initial log. `loom keygen` writes it for a new key, `loom migrate` derives it once from a store
that has a log, and `loom keygen --reuse-key --first-start` states it. A node without a log neither confirms nor accepts epoch 0,
and one whose log is ahead of its ledger waits for those epochs. `known-mesh.json` is part of the backup: its checkpoint is a lower
bound for the ledger, and its peers replace founders that have left. Without it, the status asks for `--peer`.

| Rejected | Reason |
|---|---|
| A log at the start that first stores the genesis | A backup from before that start repeats it |
| A flag in the key file | The backup holds the flag too |
| An option of `loom node` | It stays in service files, and applies again after a restore |

Two more paths had the same effect: a copy of the whole directory from before the first start, and a key restored over a new one.
See [copied stores](copied-store.md).

**Cost.** A founder whose key was copied needs one more command. If over `f` founders lose their disks before epoch 1, so do they.

**Tests.** `tests/sync/test_first_start.py`, `tests/cli/test_restored_keys.py`.
