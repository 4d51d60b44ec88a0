# A late certificate halted a bare quorum

**Found by** a review of the traffic budget, and shown on real processes by an independent tester.

**Symptom.** A node downloaded three entries while its disk was full, and then received the delayed certificate of the first. It stayed in phase
`syncing` until its restart.

**Cause.** `certified_epoch` had two writers, and one lowered it below the ledger's epoch. No poll could confirm that ledger.

**Fix.** It is now derived: the later of the ledger's epoch and the last commit of consensus. That costs nothing.

**Test.** `tests/sync/test_late_certificate.py`.
