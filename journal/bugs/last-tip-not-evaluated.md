# A tip that arrived during an evaluation was never evaluated

**Found by** a test that timed out once under load, `test_suspended_node_asks_its_peers_for_the_losses_that_it_missed`.

**Cause.** Only a new tip started an evaluation, and only if the previous one had ended. If the run then paused or finished, the loss and the divergence alarm stayed
those of an older epoch until a client asked for the curve.

**Fix.** After its time share, an evaluation continues with a tip that has become due meanwhile.

**Cost.** None; the time share is the same.

**Tests.** `test_last_tip_is_evaluated_if_it_arrives_during_an_evaluation` in `tests/api/test_monitor.py`.
