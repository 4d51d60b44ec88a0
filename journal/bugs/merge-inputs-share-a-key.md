# Two merges of one group raised a false alarm

**Found by** an independent tester, on real processes.

**Cause.** Retained inputs were stored under their merge's `input_root`. That root covers statements, which are the same for all slices of a
sketch. A group with two merges of the same sketches served one slice's inputs for both, so the other's audit was dropped with an alarm.

**Fix.** The key also has the slice index.

**Test.** `test_group_that_merges_two_slices_of_the_same_sketches_passes_its_audits` in `tests/node/test_merge_audits.py`.
