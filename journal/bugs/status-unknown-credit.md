# The status denied credit that it could not see

Found by independent testers of history and of the dashboard, and an intermittent test. A restored node listed credited
epochs as lost, and a restarted one listed none. In the test, epoch 7 was credited in block 11, while the node went from
block 10 to a snapshot at 36.

**Cause.** An epoch whose credit period a snapshot skipped counted as not credited.

**Fix.** If the balance grew by more than the visible periods explain, skipped epochs whose task this key may have run
are `unknown_credit_epochs`. `first_listed_epoch` says where the list starts.

**Test.** `test_credit_that_a_snapshot_skips_is_not_denied`,
`test_node_without_its_store_reports_its_earlier_credit_as_unknown`,
`test_restarted_node_says_where_its_list_of_refusals_starts` in `tests/node/test_status_reporter.py`.
