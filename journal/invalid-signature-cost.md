# The cost of invalid signatures is above its target

**Found by** `test_ignoring_senders_of_invalid_signatures_bounds_their_cost`, once [fewer polls](repeated-poll-rounds.md) had removed a
failed view from its baseline run.

**Cause.** That failed view had hidden the cost. Before the change, two attackers raised the simulated processor time of 20 nodes by
3.5% on the test's seed, but by 15 to 26% on three others. They now add 11 to 23%, against a target of 5%.

**Open.** The test still requires that ignoring the senders lowers the cost. Its unchanged bound of 5% is an expected failure.
