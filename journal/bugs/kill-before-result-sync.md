# A kill just after a task lost its credit

**Found by** a tester's record of real processes: credit 13 for 14 merged updates.

**Cause.** The node reported and sent an update while its result waited for the next transaction. Only the result proves credit.

| Option | Outcome |
|---|---|
| Replay the open tasks after a restart | Up to 64 tasks on bases that may be pruned, for one credit |
| Send the update after the transaction | It waits behind block writes, and forever on a [full disk](full-disk-loses-results.md) |
| Write inside the training job | Hides the sync, but also stores results of bases that are never finalized |
| **Sync the reserved record, then finish the task** | Chosen. It replaces the write after a storage error |

**Cost.** One in-place write of up to 16 kB and one sync between a task and its sketch. Not timed on slow disks.

**Result (real processes).** 15 of 15 kills between the task and the transaction kept the credit. In five further runs, the transaction
was readable after the kill, so they showed nothing. That happens if the signal stops the node after it has written the transaction and before
readers see it. With such set-ups repeated, ten runs in a row passed, and two needed a repetition.

**Test.** `test_node_that_is_killed_before_its_next_transaction_keeps_the_credit_of_its_last_task` in `tests/membership/test_late_credit.py`.
