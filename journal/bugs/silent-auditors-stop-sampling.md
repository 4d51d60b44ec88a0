# Silent auditors stopped the sampling of merges

**Found by** a run of ten real processes with `audit_fraction = 1`. With three silent auditors, a forged merge was not sampled.

**Cause.** No merge was sampled while eight were pending, and nothing reported that. A silent auditor keeps its case pending for 32 epochs.

| Option | Outcome |
|---|---|
| Drop the ninth case with an alarm | Three silent auditors of ten raise false alarms |
| Share the limit of 32 with the runs | Pending merges drop runs |
| **No limit for merges** | A block samples at most one, and its case ends after four deadlines, so at most 128 are pending |

**Fix (protocol 3).** Every sampled merge becomes a case. The limit of 32 counts only runs.

**Cost.** With `audit_fraction = 1`, a merger can retain the inputs of 128 epochs instead of eight.

## Jurors that joined after the merge

A newcomer skips the old ledger, so it could lack the merge's entry and give no verdict. With 256 nodes, 10% of them silent, 30% churn
an hour and no verdict from such jurors, 400 epochs of 42 s with `audit_fraction = 1` dropped no case. Epochs of 240 s dropped 151 cases
of merges and runs, and none if every newcomer answers (simulated, chain rules only). A juror now requests the entries that it lacks.

Drawing only older nodes was rejected: hostile nodes need not leave, so their share among those grows with each jury.

**Tests.** `tests/chain/test_audit_cases.py`, and `test_juror_fetches_the_blocks_that_precede_its_registration` in `tests/node/test_merge_audits.py`.
