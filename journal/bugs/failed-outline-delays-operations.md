# A failed outline kept joins, receipts and proofs out of two blocks

**Found by** a review of [the protection against a collapse](../long-epochs-and-the-cap.md#the-collapse-after-a-partition).

**Cause.** After a failed outline, bodies travel inline, and held only the operations that keep the quorum alive.

**Fix.** The others follow in their usual order, while the body stays within the inline bytes of any outline: 770 among 4,000 nodes (calculated). The longest proposals, which hold an attendance, do not grow.
Nothing is added [after a slow epoch](operations-after-a-partition.md). What does not fit still waits for two blocks, but [no longer expires](joins-expire.md).

**Cost.** A short inline proposal grows to that size.

**Test.** `tests/membership/test_failed_outline.py`.
