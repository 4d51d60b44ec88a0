# `loom steer submit` waited for an observer

**Found by** an independent tester, on real processes.

**Symptom.** The command was silent for its whole timeout, and then said that the node kept submitting the change.

**Cause.** Only a running member reads the steering file.

**Fix.** The directory of a running observer is refused, and that of a stopped or paused node causes a warning at once.

**Test.** `test_steering_through_an_observer_is_refused` in `tests/cli/test_repeated_options.py`.
