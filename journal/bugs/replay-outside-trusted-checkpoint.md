# `loom replay` accepted a block that the trusted checkpoint excluded

**Found by** an independent tester, by reading the code. Leaked keys could certify another block on the true parent. The tester also saw the command exit 2
without options, when the latest block had merged only other groups.

**Cause.** The replay verified the parent with the light client, and the block only by its certificate. The default epoch ignored the group.

**Fix.** The light client reads the block. For a run of an earlier release, whose reader is frozen, the command checks the block first; a server that answers
the two requests differently still passes there. The default epoch is the latest that merged the group.

**Cost.** One more proof.

**Tests.** `test_replayed_block_must_precede_the_trusted_checkpoint` and `test_replay_selects_the_latest_epoch_that_has_merged_its_group` in
`tests/cli/test_untrusted_sources.py`.
