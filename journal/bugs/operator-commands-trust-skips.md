# Operator commands trusted any directory's first entry

**Found by** a developer's reading of `cli/sources.py`.

**Symptom.** `migrate`, `admit`, `invite` and `steer` started from the first stored entry of any directory that claimed to have skipped.
A directory from a volunteer could thus put a forged hash into invitations, or forged weights and credit into a successor. After a
migration, the other commands trusted a copied predecessor because the successor's store was local.

**Cause.** Three functions chose the trusted checkpoint, each with its own rule.

**Fix.** One function does, for the store that was opened. It takes `--trusted-checkpoint`, or the first entry of a store that a node
wrote in place, or else verifies that entry from the genesis. `migrate --genesis` starts from the hash in the successor's genesis.

**Cost.** A copy of a late joiner's directory may need `--trusted-checkpoint`. The error prints its value.

**Test.** `tests/cli/test_own_directory.py`.
