# A newcomer that audited requested the wrong bases, one at a time

**Found by** a reader of the code, in [the checks of protocol 4](../checks-of-protocol-4.md).

**Cause.** The auditor learned what it lacked from the first error of its replay, once per block, and answered each error with a request for deltas. A missing entry thus cost a stripe of deltas, and the search for the last merged update went back
one epoch per block. A replay also skips a snapshot whose chain state is missing, so it then requested all deltas from epoch 0. The end of a run and an upgrade wait for such an auditor.

**Fix.** `audit/missing_bases.py` lists all that is missing before the replay. The auditor requests the entries of all segments, the snapshot and four stripes of deltas together, and a missing state with its segment's entries.

**Cost.** Each attempt reads the case's entries once more.

**Test.** `test_auditor_requests_all_that_it_lacks_at_once_and_nothing_else` in `tests/node/test_core_audits.py`.
