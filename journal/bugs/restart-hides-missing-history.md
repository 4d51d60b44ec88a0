# After a restart, the status hid missing history

**Found by** a tester's record of real processes under faults.

**Symptom.** For about one epoch after a restart, a node that lacked 117 deltas showed no `syncing`, stall or `History`. That is the guide's
signal for the next restore.

**Cause.** The repair presumed a complete history unless the ledger had skipped. A snapshot passes deltas without a skip, and only memory recorded that.

**Fix.** A node with any epoch starts incomplete, until its first scan ends. A stored flag would miss damage that occurred while the node was stopped.

**Cost.** An intact node shows `History` for about an epoch after each start.

**Test.** `test_status_permits_no_restore_after_a_snapshot_until_the_passed_deltas_are_fetched` in `tests/sync/test_sequential_restores.py`.
