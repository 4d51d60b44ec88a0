# Credit took over 39 epochs among 4,000 nodes

**Found by** runs of 4,000 real nodes.

**Symptom.** The oldest task of a period waited 40 to 44 epochs, and 64 if its member later fell behind (real).

**Causes.** The bound allowed three epochs from the last claim to the block, but an operation needs five to nine among 4,000 nodes. A group that newcomers had grown to 65 claimed for five epochs instead of four.
A member that trained behind claimed nothing until it had finished the whole period.

**Fix.** The longest period has 27 epochs instead of 32, and groups of up to 79 claim in four. In the real run at `692e4bc9`, 96% of the first receipts were final within 13 blocks of their first claims, although many groups then needed a fifth epoch.
That gives 39 for the oldest task (calculated). The rest had a failed view or collector. A member that is behind claims its finished tasks for the first receipt, so only the tasks that it finishes later wait for the late attempt.
A receipt that completes two members keeps the priority of a first one, although it now adds fewer updates.

**Measured.** 128 simulated nodes in two groups, with these periods and the benchmark's churn, ran 100 blocks (one seed). Of the tasks of running honest founders, 588 of 4,936 waited over 39 epochs before, and 2 of 4,939 after.
The wait counts from the task's epoch, or from its end if it was late. The first receipt had omitted the member of those two. All 113 running honest nodes were registered at the end, before and after.
Receipts and proofs took 1,493 bytes before and 2,441 after, partly because more periods ended within the run. No real run has lasted long enough to measure the delay.

**Cost.** 15% more receipts, and four bytes for each late member in a first receipt: about 170 bytes of a mean body of 2,300 (calculated). Full bodies do not grow. A collector gets up to 20 claims per epoch instead of 16.

**Members that finish in time and never count** lose no credit. In that run, 574 members of 14 groups finished the era's last task in time, and the first receipts listed 552. Of the others, 17 were hostile,
and five stopped within three blocks, before their claims. The members whose sketches cannot count were 4.4 hostile ones and one honest newcomer per group; newcomers attest only from the next era on.

**Tests.** `test_oldest_task_of_4000_nodes_waits_at_most_39_epochs` and `test_task_that_is_finished_in_time_is_credited_within_the_promised_delay` in `tests/membership/test_late_members.py`.
