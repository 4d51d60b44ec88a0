# A late founder trained on a base four epochs old

**Found by** the campaign of [ordinary events](ordinary-events.md), seed 2061.

**Symptom.** A founder that first started at epoch 5 ran a task on checkpoint 1, which breaks P4.

**Cause.** If checkpoint 0 is no base, as with many founders behind NAT, one reply confirms it. That came from another late founder. The node
extrapolated from it that epoch 4 could not be final yet, and so accepted checkpoint 1, downloaded or merely proposed.

**Fix.** Such a confirmation counts for no base, and is discarded with the first block. [Late founders](late-founders.md) covers the
case in which checkpoint 0 is a base.

**Cost.** The first task of such a run starts once block 1 is final, not when it is proposed.

**Test.** `test_late_founders_do_not_extend_a_weak_confirmation_of_checkpoint_zero_to_a_later_base` in `tests/sync/test_first_start.py`.
