# A task outlived a pause

Found by an independent tester of the operator's tools, from the code. It would use the processor outside `--hours`.

**Cause.** A stop without a departure did not cancel the job.

**Fix.** Every stop cancels the task and the audit.

**Test.** `test_pause_cancels_the_training` in `tests/cli/test_node_service.py`.
