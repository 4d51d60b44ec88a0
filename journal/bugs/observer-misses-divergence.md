# An observer that was stopped during the lowest loss missed a divergence

**Found by** an independent tester. The node raised the alarm. The observer measured the same loss, raised none, and claimed to cover the missed epochs.

**Cause.** Members ask their peers for the lowest loss. An observer has none, and marked its baseline as complete.

**Fix.** The status has `lowest_loss` and its epoch. If a source's value would raise the alarm, the observer downloads, verifies and evaluates those weights
itself. `first_loss_epoch` moves behind each gap, which is stored.

**Cost.** One download of the weights per divergence. A lying source can cause one per hour.

**Tests.** `test_lowest_loss_of_a_source_counts_once_the_observer_has_measured_it` and `test_gap_in_the_observed_epochs_outlasts_a_restart` in
`tests/observer/test_follower.py`.
