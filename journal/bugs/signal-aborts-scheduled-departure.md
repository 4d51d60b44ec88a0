# One signal aborted a scheduled departure

**Found by** an independent tester of the core, from the code.

**Symptom.** SIGTERM during a departure that `--hours` had started skipped the handover.

**Cause.** Any signal during a departure counted as the second one.

**Fix.** The first signal only makes the stop final.

**Test.** `test_first_signal_does_not_abort_a_scheduled_departure` in `tests/node/test_stop_signals.py`.
