# The status gave two wrong reasons for missing credit

**Found by** independent testers, on real processes.

**Symptom.** It said that an update "was not merged" although its block had merged it. After a late task, it said until the next block that the node had not run it.

**Cause.** It took a missing commitment for an omitted update, but a block that lacks one slice also lacks that slice's commitments. A late result changed the stored reason, and not the published one.

**Fix.** The credit periods decide whether an update was merged. A late result gets the same judgment as any other, at once. It cost nothing.

**Tests.** `tests/node/test_credit_log.py`.
