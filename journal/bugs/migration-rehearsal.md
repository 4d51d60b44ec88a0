# Two migrations shared a run id

**Found by** an independent tester of recovery, from the code.

**Symptom.** A rehearsal on copies would sign a second chain under the id of the real successor.

**Cause.** The seed was a hash of the inputs.

**Fix.** It includes a random nonce, which is stored until the switch, so that a repetition reuses its store.

**Cost.** Every node but the first must pass `--genesis`, even if it stopped at the same epoch.

**Test.** `tests/cli/test_migrate.py`.
