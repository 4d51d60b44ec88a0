# A restored node reported final credit before it had the late proofs

**Found by** an independent tester.

**Symptom.** In a finished run, a node with an empty store answered `/v1/credits` with 23 instead of 26 for up to a second.

**Cause.** A finished tip counted as current at once, but late proofs are outside the chain. Peers also did not answer a report with an equal digest, so a node could not tell that it had them all.

**Fix.** A node that has not just seen the run end reports a reserved digest, which every peer answers and which confirms nothing to another such node. It gives 503 for the final credit and the proofs until a peer's digest equals its own.

**Cost.** The last running node answers about 10 s later (calculated: nine silent rounds). It must answer, so a node that is cut off for that long still reports what it has, and `loom credits` warns that the totals may rise. One hostile peer can end the wait early, as it can withhold proofs.

**Test.** `test_node_with_an_empty_store_reports_final_credit_only_with_the_late_proofs` and the test after it in `tests/membership/test_late_credit.py`.
