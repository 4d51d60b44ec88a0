# A damaged snapshot closed a finished run

**Found by** an independent tester of the volunteer's tools. After one flipped bit in the only node's latest snapshot, a newcomer
stayed at epoch 0.

**Cause.** Snapshots were written only with a new block. In a running mesh the next one replaces a damaged one; in a finished or
halted run none follows, and a newcomer that has skipped the ledger cannot use an earlier one.

**Fix.** In such a run, a request for an unreadable chunk makes the node read that snapshot, and recompute it from an older one if it
is damaged or missing (`sync/catch_up/snapshot_repair.py`). Peers can prompt one check in 16 epoch durations.

**Test.** `tests/sync/test_repair.py::test_damaged_snapshot_of_a_finished_run_is_recomputed_for_a_newcomer`.
