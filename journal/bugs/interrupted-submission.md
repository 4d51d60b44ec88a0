# Ctrl-C did not stop a steering change, and did not say so

**Found by** an independent tester of the operator's tools, from the code.

**Cause.** The node submits the change from a file, which an interrupted `loom steer submit` left behind without a word.

**Fix.** The command says that the change can still take effect. Deleting the file was rejected: peers may already hold the change.

**Test.** `test_interrupted_submission_says_that_the_change_stays_active` in `tests/cli/test_chain_commands.py`.
