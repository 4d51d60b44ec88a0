# The upgrade banned an honest node of 0.2.0

**Found by** an independent tester of upgrades. In two of seven runs, a node of 0.2.0 that ran during the activation of protocol 2
was banned for a false result.

**Cause.** That release applies the activating block by its own rules, and starts one more task before it exits. Its commitment lacks
the salt of protocol 2, but its signature had the same `task_id`, which covers only the base block's hash and the epoch.

**Fix.** At first, the assignment that the activating block draws got another `task_id`. Now
[both releases derive the same task](outdated-node-never-exits.md).

| Rejected | Reason |
|---|---|
| Exempt accounts whose profile has protocol 1 | The node can register with 0.3.0 while the evidence is still valid, and its result could still be attested |
| Salt only from the next base | The two releases can also differ in the task's era and settings |

**Cost.** None: the same block deregisters the node.

**Test.** `tests/chain/test_credit_and_bans.py::test_task_of_the_activating_block_is_that_of_release_0_2_0`.
