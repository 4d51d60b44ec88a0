# The cost of invalid signatures is above its target

**Found by** `test_ignoring_senders_of_invalid_signatures_bounds_their_cost`, once [fewer polls](repeated-poll-rounds.md) had removed a
failed view from its baseline run.

**Cause.** That failed view had hidden the cost. Before the change, two attackers raised the simulated processor time of 20 nodes by
3.5% on the test's seed, but by 15 to 26% on three others. They then added 11 to 23%, against a target of 5%.

By call site, the largest part came from bodies that hostile leaders had padded: every node verified three invalid attendances
each time it applied one.

**Fix.** Under protocol 2, the first invalid signature in a body ends the operations of its kind.

**Cost.** A Join that a new admission key has invalidated delays the other Joins of its body by a block.

**Open.** On four seeds the attackers now add 9, 6, -4 and 10%, so the bound of 5% is still an expected failure. Caching the verifications
of pending bodies gave 7, 7, -4 and 10%, and was dropped. Much of the rest is aggregation and collection that honest nodes take over from
the ignored attackers, whose own processor time the baseline does not count.
