# Figures contradicted the node's state

Found by an independent tester of the dashboard. A stalled node showed 5 of 5 votes, a leaving one was registering, and
a finished one exceeded its cap.

**Cause.** The votes were those of a completed phase, leaving had no state, and the traffic covered more than an epoch.

**Fix.** Such a vote count is unknown, and the status has `is_leaving` and `is_window_extended`.

**Test.** `test_stalled_node_shows_no_quorum_of_an_earlier_phase`, `test_leaving_node_says_so` in
`tests/node/test_status_reporter.py`.
