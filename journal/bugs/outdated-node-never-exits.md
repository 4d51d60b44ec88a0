# A node of 0.2.0 did not name the release to install

**Found by** independent testers of upgrades. After `loom steer upgrade 2 0.3.0`, a node of 0.2.0 that returned or joined kept
syncing, far above its traffic cap. One that ran during the activation could exit with a decoding error.

**Cause.** That release checks the protocol version only when it applies the block after the activating one. It must first compute the
activating block's state, and decode and verify the next block. Protocol 2 began too early for both: the state had other fields, so the
next certificate seemed invalid, and the next body could hold a pace declaration.

**Fix.** The activating block is applied wholly under protocol 1. The next block sets `has_left_protocol_1` after its operations, so no
leader selects an operation of protocol 2 for it. This also removes the cause of [a false ban](upgrade-bans-outdated-node.md) and of
[a wrong stored state](outdated-activation-state.md), whose separate fixes are deleted.

Reporting the activation epoch as the latest to such nodes was rejected: they would serve a stale `latest`.

**Cost.** The rules of protocol 2 start one epoch later.

**Tests.** `tests/cli/test_protocol_1_run.py::test_state_that_activates_the_upgrade_is_that_of_release_0_2_0`, against a root that 0.2.0
computed, and `tests/chain/test_credit_and_bans.py::test_task_of_the_activating_block_is_that_of_release_0_2_0`.
