# `loom plan` understated times and disk space, and accepted plans that exceed the cap

**Found by** the [simulations of large meshes](../exchange-planning.md).

**Cause.** The forecast treated votes and transfers as independent, although they share links. The byte budget omits the upkeep of
a merger's edges and a leader's submissions, and was compared with the whole cap. The join time ignored the limit on serving, the
disk estimate five kinds of retained snapshot, and a genesis of version 3 was planned by the rules of version 4.

**Fix.** An epoch takes at least its two vote phases plus 1.6 roofline times. That factor is fitted to the same measurements, so none
tests it; it overstates even links at 128 nodes by a third. `loom plan` and `loom init` refuse a plan whose worst node, with the
omitted costs, exceeds a window. That refuses 12 kB at 512 nodes, and the 1M model at a cap of 2% from about 2,000 nodes.

**Cost.** Such a run needs a larger `mesh.traffic_fraction`: 4% is accepted for 4,000 nodes. Stored runs are not affected.

**Test.** `tests/cli/test_plan_estimates.py`.
