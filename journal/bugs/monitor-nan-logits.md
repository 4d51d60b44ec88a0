# NaN logits raised no alarm

Found by the developers. They were reported as the loss of a uniform guess.

**Cause.** The cross entropy clips NaN to one value.

**Fix.** After training has begun, a loss within 1e-6 of the uniform one counts as not finite.

**Test.** `test_nan_logits_raise_the_alarm` in `tests/api/test_monitor.py`.
