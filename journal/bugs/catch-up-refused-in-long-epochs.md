# Servers refused downloads for most of a long epoch

**Found by** the [soak](../soak.md), on real processes.

**Symptom.** Restarted nodes stayed 5 to 30 epochs behind for hundreds of epochs, and the registry fell from 20 to 11. Their
logs showed bursts of ten epochs between gaps of 4 to 17 s, so the earlier guess of scarce cores was wrong.

**Cause.** A server started a window every `nominal_epoch_seconds`, took one without a new block for an overdue epoch, and then
served only voters. That period is the cap divided by the uplink rate: 0.07 s in the soak, and 42 s by default. Every run with
longer epochs was affected.

**Fix.** An epoch is overdue only after two usual epochs.

**Cost.** Servers spend more of their quota in long epochs.

**Test.** `tests/sync/test_catch_up_rate.py`. Without the fix, the newcomer is unregistered after 60 epochs.
