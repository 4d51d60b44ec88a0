# An invitation named only crashed nodes

**Found by** an independent tester of the operator's tools.

**Cause.** Any registered node counted as a peer, but a registry of four evicts nobody, and the last public node always stays.

**Fix.** `invite` and `admit` list nodes with missed heartbeats last, and fail if every listed node has missed twelve. A crash of the
last few epochs cannot be known, and without `--source` only the genesis is.

An independent tester found that this also refused a running public node that abstains while it awaits its history. A node whose URL
answers now counts as present. With a data directory as the source, the error still appears, and advises the URL.

**Tests.** `test_ticket_lists_absent_nodes_last_and_needs_a_present_one` and the next one in `tests/cli/test_second_migration.py`.
