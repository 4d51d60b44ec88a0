# An invitation named only crashed nodes

**Found by** an independent tester of the operator's tools.

**Cause.** Any registered node counted as a peer, but a registry of four evicts nobody, and the last public node always stays.

**Fix.** `invite` and `admit` list nodes with missed heartbeats last, and fail if every listed node has missed twelve. A crash of the
last few epochs cannot be known, and without `--source` only the genesis is.

An independent tester found that this also refused a running public node that abstains while it awaits its history. A node whose URL
answers now counts as present. So does the node that holds the lock of the data directory that is the source.
That was not confirmed on real processes: in one run each, the tester's case passed before and after the change, since the node no longer waited by then.

**Tests.** `test_ticket_lists_absent_nodes_last_and_needs_a_present_one` and the next one in `tests/cli/test_second_migration.py`, and
`test_ticket_names_a_node_with_misses_that_runs_in_the_source_directory` in `tests/cli/test_migrate.py`.
