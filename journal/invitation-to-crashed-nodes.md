# An invitation named only crashed nodes

**Found by** an independent tester of the operator's tools.

**Cause.** Any registered node counted as a peer, but a registry of four evicts nobody, and the last public node always stays.

**Fix.** `invite` and `admit` list nodes with missed heartbeats last, and fail if every listed node has missed twelve. A crash of the
last few epochs cannot be known, and without `--source` only the genesis is.

**Test.** `test_ticket_lists_absent_nodes_last_and_needs_a_present_one` in `tests/cli/test_second_migration.py`.
