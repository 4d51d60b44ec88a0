# The last era of a run was never audited

**Found by** an independent tester of the core: with `audit_fraction = 1`, a finished run kept its cases pending forever.

**Cause.** The chain ended once credit was settled, whatever the audits' state.

**Fix (protocol 2).** Blocks without tasks continue until no case is pending. Such blocks are short, so they count less
towards the deadline of a long replay, also in a pause. An auditor that leaves the registry is replaced at once; before,
the case waited for its deadline and lost one of its three draws. The first draw prefers nodes of the audited era, which
hold its bases. Under both protocols, a dropped case raises an audit alarm.

**Cost.** A run with a sampled case reports `finished` later: by one replay, or by up to three deadlines if auditors stall.
Its weights are final and can be exported meanwhile.

**Tests.** `test_run_finishes_only_after_its_last_audits` and `test_departed_auditor_is_replaced_before_the_deadline` in
`tests/node/test_core_audits.py`.
