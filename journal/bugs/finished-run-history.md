# The history of a finished or halted run could not be copied

**Found by** independent testers of storage and of the history. A new `--keep-history` node beside the last holder of a finished
run said that it was finished, and held three of 62 epochs.

**Cause.** Repair ran only after three registered peers had confirmed the tip, although the ledger verifies old epochs by itself.

**Fix.** While no block is finalized, a node repairs once no majority of its peers claims a later epoch. It prefers the peers that
answer its polls, since the frozen registry does not show who runs. `lacks_history` in the status is true until the node holds what it
should. A holder that is stopped first hands over to the nodes that are copying from it, registered or not.

**Test.** `tests/sync/test_repair.py::test_history_is_copied_from_the_last_node_of_a_finished_or_halted_run`.
