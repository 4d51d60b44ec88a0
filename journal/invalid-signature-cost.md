# The cost of invalid signatures was above its target

**Found by** `test_ignoring_senders_of_invalid_signatures_bounds_their_cost`, once [fewer polls](repeated-poll-rounds.md) had removed a
failed view from its baseline run.

**Cause.** That failed view had hidden the cost. Before the change, two attackers raised the simulated processor time of 20 nodes by
3.5% on the test's seed, but by 15 to 26% on three others. They then added 11 to 23%, against a target of 5%.

By call site, the largest part came from bodies that hostile leaders had padded: every node verified three invalid attendances
each time it applied one.

**Fix.** Under protocol 2, the first invalid signature in a body ends the operations of its kind.

**Cost.** A Join that a new admission key has invalidated delays the other Joins of its body by a block.

**Test.** The same one, with its bound of 5%.
