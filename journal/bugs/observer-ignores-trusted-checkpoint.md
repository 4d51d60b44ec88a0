# An observer served a chain that its trusted checkpoint contradicted

**Found by** an independent tester. After a restart with an honest source, it served its longer, false chain with status 200 and no warning.

**Cause.** Only a download compared the checkpoint, and that needed a source as far as the stored chain. The API started before it.

**Fix.** The start compares a stored entry, and exits on a mismatch. Until the checkpoint is proven, every route with epochs gives 503, and the stall reason
says why. A proven checkpoint is stored, so a restart with the same option needs no source.

**Cost.** With a new checkpoint whose entry is not stored, nothing is served until a source answers.

**Tests.** `test_stored_chain_is_compared_with_the_trusted_checkpoint_without_a_source` and `test_no_epoch_is_served_until_the_trusted_checkpoint_is_proven` in
`tests/observer/test_follower.py`.
