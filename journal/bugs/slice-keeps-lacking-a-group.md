# A slice kept lacking one group

**Found by** a test of merges that move between groups. From epoch 16 to at least 26, one of two slices lacked group 1, which trained on time.

**Cause.** `Deadlines._is_failing` takes a missing commitment for an omitted group. A commitment travels in only one slice, so a group that this
slice lacks counts as failing although the other slices merge it. Its input then gets no repair and almost no wait, and the slice lacks it again.

**Fix.** A group counts as failing only if it is also in `ChainState.omitting_leaders`, or its reset is pending or has just happened.

**Test.** `test_merge_does_not_alternate_between_failed_groups[True]` in `tests/exchange/test_merging.py`.
