# Refused and banned nodes were told to wait

Found by independent testers of steering and of the dashboard. The status said that no action is needed.

**Cause.** A refusal reached only the log, and peers did not answer a banned key.

**Fix.** Peers answer its polls with the existing rate-limited refusal. A stalled node reports a refusal as a peer's
claim until its ledger advances.

**Test.** `test_refused_joiner_is_told_to_ask_the_operator`, `test_node_that_was_banned_while_offline_says_so` in
`tests/node/test_status_reporter.py`.
