# An adoption cleared a true divergence alarm

**Found by** an independent tester of the fixes to the alarms.

**Symptom.** After adopting a restore point that had already diverged, the alarm ended at loss 10.4. A uniform guess gives 5.55.

**Cause.** An adoption starts a new baseline, and only the first baseline was compared with checkpoint 0.

**Fix.** Every new baseline is.

**Test.** `test_adoption_of_diverged_weights_keeps_the_alarm` in `tests/api/test_monitor.py`.
