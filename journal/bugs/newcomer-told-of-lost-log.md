# A newcomer was told that it had lost its vote log

**Found by** a run that replaced the nodes of a mesh of 100 on saturated cores: in a slow epoch, eleven invited nodes that had never been
registered said that their vote log was lost.

**Cause.** A key that `loom node` creates has no vote log until its registration, and the status took that for the cause of the delay.

**Fix.** A node that is still registering names the mesh's delay instead.

**Test.** `test_newcomer_in_a_paused_mesh_is_not_told_that_it_lost_a_vote_log` in `tests/node/test_status_reporter.py`.
