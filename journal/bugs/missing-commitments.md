# A partly merged update had no commitment

**Found by** an independent tester of the core: after a crash, `loom replay` denied an update that the API listed as merged.
The simulated test of credit showed the same cause.

**Cause.** In gossip rounds, a group's commitment travels in one slice. A block without that slice still merges the others.
`loom replay`, audits and credit proofs took the absent commitment for an omitted update.

**Fix.** `loom replay` then replays all groups and compares a merged slice. Under protocol 2, the holders of the group's
attestation submit it unless a later commitment depends on that task. Proofs and audits use the commitment in it.

Every commitment in every slice was rejected: it adds 512 bytes to each slice with 64 groups, and changes the plan.

**Cost.** Such a `loom replay` takes as many times longer as there are groups.

**Tests.** `test_survivors_of_a_group_below_its_threshold_get_all_credit` in `tests/membership/test_simulated_credit.py`, and
`tests/audit/test_audit_replay.py`.
