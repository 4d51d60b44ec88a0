# A bare quorum waited for a lagging voter that no peer would serve

**Found by** the trace of a slow seed of `tests/consensus/test_bare_quorum.py`.

**Symptom.** The quorum of 16 nodes needed one that was four epochs behind. All peers held the delta that it asked for, and the epoch took 166 s (simulated).

**Cause.** In an overdue epoch, a node served only the latest three epochs, to keep its bytes for failed views. Older ones waited for the first renewal of its traffic window, which comes after about two minutes if the window is not full.

**Fix.** From the second overdue window on, a registered node gets any of the latest 16 epochs. The account for serving and each requester's quota still limit the bytes. That epoch now takes 50 s.

**Cost.** Those bytes leave earlier in a long epoch.

**Test.** `test_voter_that_lags_by_several_epochs_is_served_once_the_quorum_needs_it` in `tests/consensus/test_recovery.py`.
