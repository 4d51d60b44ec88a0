# `loom plan genesis.json` assumed another speed than its run file

**Found by** an [independent tester](../checks-of-protocol-4.md).

**Symptom.** With `training.sequence_count = 8` and `mesh.task_seconds = 100`, the file gave 19,666 tokens/s, and its genesis 10.
With `node_tokens_per_second = 90000`, the file gave 27 hours, and its genesis 5.2 days.

**Cause.** A genesis stores the task size, but neither the speed nor which of the two the file stated. The command divided the size by the duration, which is right only for a stated speed.

**Fix, for the first case.** A genesis always gets the estimate for its model, as does every file without `node_tokens_per_second`. If the task does not have the size for that estimate, the command
names its assumption and `--tokens-per-second`.

**Open.** A file that states a speed still has another forecast than its genesis. That now includes one that also states a duration, which the division got right.
No inference can tell the two cases apart, since both can give the same genesis. A fix needs a new field there, which changes the run id and so the draws of every simulated test.

**Test.** `test_genesis_of_a_fixed_task_has_the_plan_of_its_settings` in `tests/cli/test_plan_estimates.py`. Its second case is an expected failure.
