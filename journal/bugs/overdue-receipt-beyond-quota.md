# A leader omitted an overdue receipt that it held

**Found by** `test_credit_arrives_within_five_epochs_although_leaders_crash`, after other changes had altered its draws. One task's credit took six epochs (simulated, 16 nodes).

**Cause.** In a small mesh, a collector also sends its receipt straight to the next leaders, who may put it into a body before it has spread. But a leader took only those that it had forwarded. After an epoch with two failed views,
a backlog of receipts had used its quota, so it held both direct copies for 13 s and selected neither.

**Fix.** The leader also considers the overdue receipts that wait for a quota. Their senders answer for them, and the limit on inline bytes applies as before.

**Test.** `test_leader_includes_an_overdue_receipt_that_exceeds_its_quota` in `tests/membership/test_simulated_credit.py`.
