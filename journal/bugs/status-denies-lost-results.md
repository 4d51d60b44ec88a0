# The status denied tasks whose results were lost

**Found by** a recorded fault run with restored, empty and killed disks: three times, the status said "did not run the task" for an
epoch that the node had computed.

**Cause.** `CreditLog` took a missing result as proof that no task had run, even in the epochs of an earlier process.

**Fix.** Until the pipeline has passed the first block that this process finalized live, the reason says only that the node has no
result, which a restart may have lost. The stored vote log does not bound these epochs, because a backup can revert it.

**Cost.** A node that was merely offline gets the same, less specific reason.

**Test.** `test_node_does_not_deny_a_task_whose_result_was_lost` in `tests/node/test_status_reporter.py`.
