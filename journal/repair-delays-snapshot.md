# History repair competed with a newcomer's snapshot

**Found by** the campaign of [ordinary events](ordinary-events.md).

**Symptom.** A node that returned after 184 epochs downloaded one snapshot after another, and had not voted 130 epochs later.

**Cause.** Repair started once the ledger was current, although the weights were not. Old deltas then took much of the servers' bytes.

**Fix.** Repair waits for the snapshot, unless its download has timed out or the run has finished.

**Test.** `test_history_repair_waits_for_the_snapshot_download` in `tests/sync/test_catch_up_rate.py`.
