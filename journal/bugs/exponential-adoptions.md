# Each adoption doubled the time of verification

**Found by** an independent tester of the operator's tools.

**Cause.** Without a snapshot, an adopted checkpoint was recomputed from epoch 0, through every earlier adoption, each of which
recursed in turn. The node and the API had the same recursion.

**Fix.** All three skip the deltas whose result an adoption discards. `loom verify` still checks every epoch once, and keeps the
latest adopted checkpoint.

**Cost.** One more checkpoint in memory during verification.

**Result.** With nine adoptions on real processes, an epoch took 0.7 times as long as with one.

**Test.** `tests/audit/test_repeated_adoptions.py`.
