# Tasks of a few seconds stayed too small

**Symptom.** With equal machines, epochs of 3.4 s and a first guess of 0.7 s, a group trained 764 of 1,000 tokens/s after 55 epochs (simulated). The
test expects 850. Without the bound on declarations in [exchange-overlap.md](../exchange-overlap.md), it trained 802.

**Cause.** The delay of the attestation alone counted as lateness. Each report shrinks the task by 8%, which takes 40 epochs to undo.

**Fix.** The measurement leaves out four hops for the attestation. The same run then has no lateness. The duration
needs 35 of its 55 blocks to grow from the first guess.

**Open.** After later changes to catch-up and receipts, the same test's epochs last 1.28 times those without tasks, where it allows 1.25. At `be0254df` the test's seed 1 gives 1.14, without a fix.
Seeds 0 to 44 average 1.13, and three exceed the limit: 1.30, 1.31 and 1.92 (simulated). The last, seed 36, also trains only 681 tokens/s, and was not traced.
With the rules of genesis 6, seed 36 gives 1.22 by its draw, but three of the seeds 0 to 23 give 1.27 to 1.29.
The expected failure, `test_tasks_of_a_few_seconds_lengthen_the_epochs_on_no_seed`, therefore runs 45 seeds until one fails.

**Tests.** `test_tasks_fill_the_epochs_without_lengthening_them` in `tests/testbed/simulator/test_timeline.py`, and
`test_delay_of_the_attestation_is_no_lateness_of_a_short_task` in `tests/membership/test_task_meter.py`.
