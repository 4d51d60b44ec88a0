# A second migration voided the tickets of the replaced successor

**Found by** an independent tester; it remained from [an earlier fix](second-migration-rolls-back.md).

**Cause.** A node that is ahead replaces an unstarted successor. That run is no ancestor of the new one, and a ticket names its run.

**Fix.** The new genesis lists it in `replaced_run_ids`, which later successors inherit and only admission reads. Listing it as an
ancestor was rejected: a node that had finalized epochs in it could then have followed the new run, and dropped them.

**Test.** `test_tickets_of_a_replaced_successor_stay_valid` in `tests/cli/test_second_migration.py`.
