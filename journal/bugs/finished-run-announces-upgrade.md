# A finished run announced an upgrade

**Found by** an independent tester: a run reached `final_epoch` before enough nodes had staged the release, and still said that it "will move".

**Cause.** The notice and `loom steer show` read the pending changes, which stay in the last state although no block can activate them.

**Fix.** A finished run has no notice of a pending upgrade, and `loom steer show` marks each of its pending changes as futile.

**Tests.** `test_only_an_unfinished_run_announces_a_pending_upgrade`, `test_upgrade_that_is_pending_in_a_finished_run_is_futile`.
