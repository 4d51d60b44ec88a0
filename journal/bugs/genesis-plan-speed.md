# `loom plan genesis.json` assumed another speed than its run file

**Found by** an [independent tester](../checks-of-protocol-4.md).

**Symptom.** With `training.sequence_count = 8` and `mesh.task_seconds = 100`, the file gave 19,666 tokens/s, and its genesis 10.
With `node_tokens_per_second = 90000`, the file gave 27 hours, and its genesis 5.2 days.

**Cause.** A genesis stores the task size, but neither the speed nor which of the two the file stated. The command divided the size by the duration, which is right only for a stated speed.

**Fix.** No inference can tell the two cases apart, since both can give the same genesis. The settings of a genesis now hold `node_tokens_per_second` if the file states it, and
`plan`, `init` and `doctor` take the speed from one function. The doctor had used the estimate too. A successor keeps the value with the task size. A run that an earlier release began lacks it,
so its plan has the estimate, and prints that speed.

**Test.** `test_genesis_of_a_fixed_task_has_the_plan_of_its_settings` in `tests/cli/test_plan_estimates.py`.
