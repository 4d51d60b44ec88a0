# A lost lease cost a repair in each of its epochs

**Found by** reading, after the slow start of an era in a run of 4,000 processes.

**Cause.** A lease is one datagram for 16 epochs. Without it the parent pushes nothing, so the child requests each part once it is overdue, and asks
its parent first. That delivery counted as a success, so the child neither repeated the lease nor replaced the parent.

**Fix.** A parent that delivers on request gets the lease again.

**Test.** `test_lost_lease_is_repeated_after_one_repair` in `tests/exchange/test_merging.py`.
