# A falling loss raised the divergence alarm

**Found by** an independent tester of the core, without any fault.

**Cause.** The monitor lowered its baseline, and published the new loss only after the baseline was written. Meanwhile it compared the
previous loss with the later, lower one. A restart on an older tip, or a report of a peer that was ahead, did the same.

**Fix.** Each lowest loss carries its epoch, and only counts for that epoch and later ones.

**Tests.** `test_falling_loss_raises_no_alarm_while_its_baseline_is_written` in `tests/api/test_monitor.py`, and
`tests/api/test_loss_baseline.py`.
