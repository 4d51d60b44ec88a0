# The upgrade banned an honest node of 0.2.0

**Found by** an independent tester of upgrades. In two of seven runs, a node of 0.2.0 that ran during the activation of protocol 2
was banned for a false result.

**Cause.** That release applies the activating block by its own rules, and starts one more task before it exits. Its commitment lacks
the salt of protocol 2, but its signature had the same `task_id`, which covers only the base block's hash and the epoch.

**Fix.** The assignment that the activating block draws has a derived `base_hash`, and so another `task_id`. A signature of 0.2.0 then
neither is evidence nor counts towards an attestation. Runs that start with protocol 2 are unchanged.

| Rejected | Reason |
|---|---|
| Exempt accounts whose profile has protocol 1 | The node can register with 0.3.0 while the evidence is still valid, and its result could still be attested |
| Salt only from the next base | The two releases can also differ in the task's era and settings |

**Cost.** None: the same block deregisters the node.

**Test.** `tests/chain/test_credit_and_bans.py::test_result_of_release_0_2_0_on_the_activating_block_neither_bans_nor_attests`.
