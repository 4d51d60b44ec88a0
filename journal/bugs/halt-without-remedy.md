# A halted mesh advised no action

**Found by** independent testers in six halts on real processes. The status said "too few volunteers answer. No action is needed" when the quorum had left for good, when a quorum was connected, and when the only public node's disk was full.

**Cause.** That cause was the default for every stall without a better one, and that advice followed every cause.

**Fix.** Each cause has its own advice, and only long tasks need no action. A missing quorum names the stopped nodes and `loom migrate` as remedies, and a stalled download names `--peer`.
A node that has recently heard from a quorum says so, and points to the public nodes, which collect the votes.

**Limit.** A node hears from few members of a large mesh, so it cannot exclude that enough are online. Its advice then covers both cases.

**Tests.** `test_missing_quorum_names_its_remedy` and `test_quorum_that_answers_without_voting_is_not_reported_as_offline` in `tests/node/test_status_reporter.py`.
