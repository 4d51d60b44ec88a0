# `loom credits` called totals final that could still rise

**Found by** an [independent tester](../checks-of-protocol-4.md).

**Symptom.** A finished run's credits came without a warning. An evicted member then returned and proved its tasks, and its total rose from 10 to 12 or 13.

**Cause.** The warning counted only the registered owners of open tasks.

**Fix.** It counts every owner that is not banned. The reader of genesis 5 has the same change, which touches no rule of its chain.

**Test.** `test_credits_warns_of_the_open_tasks_of_a_former_member` in `tests/api/test_late_proofs.py`.
