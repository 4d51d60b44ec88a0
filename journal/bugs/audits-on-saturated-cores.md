# Audits were dropped on saturated cores

**Found by** the developers, as a lead with `audit_fraction = 1`.

**Cause.** Audits ran at niceness 7, with a fifth of the processor time of training, however many were waiting.

**Fix.** An auditor with a second case, or with one whose first auditors timed out, works at the priority of training. Choosing the
priority only at the start of a case still dropped 11 cases in the simulator, so a running case restarts.

| Eight real nodes on two cores, eras of four epochs | Pending at epoch 40, 80, 120 | Dropped |
|---|---|---|
| Before | 12, 30, 32 | 13 by epoch 120 |
| After | 9, 9, 9 | 0 by epoch 200 |

**Cost.** Such an auditor trains more slowly: about 2.3 s per task instead of 2.0 here, on a shared machine.

**Test.** `test_audits_on_saturated_cores_are_not_dropped` in `tests/node/test_core_audits.py`.
