# An observer ignored an honest source's losses for an hour

**Found by** an independent tester, from reading the code.

**Symptom.** After an adoption, and in a successor, the observer evaluated the epoch of a source's lowest loss in vain, and then took no claim from it for an hour.

**Cause.** It treated each evaluated claim without an alarm as false. But a source reports the loss from before an adoption until its next evaluation, and a predecessor's loss for epoch 0.

**Fix.** Claims before the latest adoption are skipped. Epoch 0 is evaluated once, without a penalty.

**Cost.** An observer still cannot verify a lowest loss from before an upgrade, since it stores no earlier run. Accepting the claim would let one source raise a false alarm.

**Test.** `test_honest_claim_of_an_earlier_baseline_does_not_delay_the_next_one` in `tests/observer/test_follower.py`.
