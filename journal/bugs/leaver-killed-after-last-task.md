# A leaver that was killed after its last task lost that credit

**Found by** a tester, in one of 86 simulated runs.

**Cause.** The state kept an absent key's tasks up to the latest assignment before its removal. The removal block assigns one more,
which the leaver starts while that block is only proposed.

**Fix.** The [table of open credit](../open-credit-table.md) keeps that task too.

**Limit.** A node can also train for its old group while it registers again. It proves those tasks if it is registered when their
period expires, or through the period's receipt.

**Test.** `test_leaver_proves_the_task_that_its_removal_block_assigned_after_its_period_has_expired` in `tests/chain/test_result_proofs.py`.
