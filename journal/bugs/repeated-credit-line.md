# `loom node` repeated a line about missing credit

**Found by** an independent tester.

**Cause.** The log remembered only the lines of the previous status. A moment of syncing erased the reason, and a late credit for the latest epoch uncovered an earlier one.

**Fix.** It remembers the latest epoch that lacked credit, and logs only later ones.

**Test.** `tests/cli/test_progress_log.py`.
