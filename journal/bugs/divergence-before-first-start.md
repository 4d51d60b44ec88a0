# A newcomer missed an earlier mild divergence

**Found by** the developers, as the remainder of [monitor-divergence-baseline.md](monitor-divergence-baseline.md).

**Cause.** The alarm compared with the node's own evaluations. A newcomer has no earlier checkpoint, and neither has a node that was
offline while the loss was lowest.

**Fix.** After each start, and after a suspension or a catch-up, a node asks random members for their lowest loss, until eleven have answered. It uses the median, stores it
and passes it on, so the value outlives the nodes that measured it. A node answers only once its own survey has ended. Evaluating old
checkpoints was rejected, because each needs a download of the model or hundreds of deltas.

A tester found that the first version asked only after a start, so a suspended node missed the alarm.

**Cost.** Two queries per epoch after a start, for 6 to 48 epochs. A survey without any answer is repeated with backoff. The reports are unverifiable. If a tenth of the members lie, they
cause or hide one node's alarm with probability 3e-4 per start (calculated), or more if few members evaluate the loss.

**Tests.** `tests/api/test_loss_baseline.py`, and `test_newcomer_detects_an_earlier_mild_divergence` in `tests/api/test_monitor.py`.
