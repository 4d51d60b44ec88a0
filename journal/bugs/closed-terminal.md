# A closed terminal counted as two signals

**Found by** an independent tester of the core.

**Symptom.** In 3 of 11 trials, the node stopped without waiting for its removal.

**Cause.** The shell and the kernel each send SIGHUP, and a second signal means a stop at once.

**Fix.** SIGHUP starts a departure, but never ends one.

**Cost.** None.

**Test.** `tests/node/test_stop_signals.py`.
