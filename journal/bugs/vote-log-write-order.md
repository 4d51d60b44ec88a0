# A crash could lose both the vote log and the nonce

**Found by** an independent tester of the core, by reading the code. It was not seen on real processes.

**Cause.** One batch deletes the nonce and starts the log. Reads prefer the log's second copy, which was written after the commit. A crash
between the two left neither, so a registered node abstained.

**Fix.** The copy is written first, at no cost. A log that is ahead of its batch records only votes that were never sent.

**Test.** `test_crash_before_the_mirror_is_written_does_not_commit_the_rest_of_the_batch` in `tests/storage/test_stores.py`.
