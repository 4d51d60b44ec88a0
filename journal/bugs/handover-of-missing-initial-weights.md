# A custody query stopped an honest node

**Found by** a simulated campaign with malformed messages.

**Cause.** Entry 0 in a leaver's query stands for a successor's initial weights. In a run without a predecessor, their repair read the
block of epoch 0, and the exception stopped the node.

**Fix.** Such a run ignores entry 0.

**Test.** `test_leaver_cannot_offer_initial_weights_of_a_run_without_predecessor` in `tests/sync/test_repair.py`.
