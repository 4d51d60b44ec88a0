# Each lost segment delays every join

**Found by** an independent tester of the operator's tools.

**Symptom.** A run was migrated from a survivor that lacked the old ledger. Each newcomer of the successor stayed `registering` for longer
than the documented 64 epochs, and its activity gave no reason. On real processes a join took 85 epochs with one lost segment and 112 with
about nine (one run each). Simulated, it takes 164 with six.

**Cause.** After eight timeouts in a row, `History._skip_holding` gives up one holding. It still tries each further one for eight
epochs, and a segment has about two.

**Partial fix.** The activity of a registering node says that it still fetches old epochs, and that this can delay its admission.

**Open.** The delay remains, and no fix was tried. Giving up the whole share at once would skip holdings that peers can serve, so the
chain would count the newcomer as a holder of entries that it lacks. Asking the witnesses about all holdings at once might be safe.

**Tests.** `tests/sync/test_lost_retired_ledger.py`: one of the status, and an expected failure for the delay.
