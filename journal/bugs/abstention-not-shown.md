# The status permitted a restore that halted the mesh

**Found by** an independent tester of the client record. It restored a second of four nodes once the first showed neither a stall nor
missing history, as the guide allows. The mesh halted for good.

**Cause.** The first node still abstained until a block held its nonce, which the status mentioned only during a stall. Two lost vote logs
exceed `f`.

**Fix.** A registered node without a vote log says so, also while the others finalize. `loom_stalled` is therefore 1 for those few epochs.

**Test.** `test_status_permits_no_further_restore_while_a_restored_member_abstains` in `tests/sync/test_sequential_restores.py`.
