# The count of merged tokens was too high

**Found by** an independent tester who read the code.

**Cause.** `merged_token_count` added each merged group's task size. In the first twelve epochs and in every fourth one, that size includes the shared batch, which is the same for all groups and is in no update.

**Fix (protocol 4).** It adds the sequences that the groups train on. With the default sizes, token counts and rates are about 2% lower (calculated).

**Test.** `test_merged_token_count_excludes_the_shared_batches` in `tests/chain/test_task_sizes.py`.
