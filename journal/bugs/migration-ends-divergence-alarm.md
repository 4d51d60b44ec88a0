# A migration ended the divergence alarm

**Found by** an independent tester of the clients.

**Cause.** The lowest loss was in the old run's store, so the successor took its diverged first weights as the baseline.

**Fix.** The successor's genesis holds the lowest loss that the migrating node knows, so followers and newcomers have it too. It is
omitted if the validation data changes or weights are adopted. If that node evaluates no loss, each follower keeps its own.
A run that only release 0.2.0 has evaluated has none.

**Test.** `test_successor_keeps_the_alarm_for_the_same_data_and_weights` in `tests/api/test_monitor.py`, and
`tests/cli/test_inherited_loss.py`.
