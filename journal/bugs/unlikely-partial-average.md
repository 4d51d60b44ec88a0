# A first merge that recovered split the votes of the second

**Found by** the simulation of [a departure](followers-lose-their-servers.md).

**Symptom.** One slice appeared 20 s after the others, at the deadline of the delta. View 0 failed, and the block lacked that slice.

**Cause.** Two blocks had lacked one first merge, so its result was unlikely, and nobody requested it. It existed, and its pushes reached five of eleven mergers. The others signed without it at their deadline,
and requested it only after the timeout of that vote.

**Fix.** Once a second merge lacks only unlikely inputs, it queries their holders, which keep a query until they have the part. Its deadline stays short.

**Cost.** About six queries of 60 bytes per merger while a first merge keeps failing (calculated).

**Test.** `test_second_merge_requests_a_partial_average_that_the_latest_blocks_lack` in `tests/exchange/test_recovery.py`.
