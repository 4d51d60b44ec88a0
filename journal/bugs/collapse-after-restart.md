# A large mesh did not recover from a restart

**Found by** a run of 4,000 real processes under faults of the whole mesh, and traced on 240 nodes.

**Symptom.** After a restart of all nodes, nine blocks in 40 minutes were empty, with 9,982 windows over the cap. 240 nodes also lost blocks without a fault.

**Causes.**

1. The restart lost a fifth of the leases, which had no confirmation (simulated).
2. Its empty blocks counted as misses of the last merges. One miss stopped the requests for a slice, and three rebuilt all trees of the delta during the first exchange.
3. All epochs of the pipeline then started their exchanges in one window, which refused the repairs of the next block.
4. Each node derived its deadline from its own samples, which included earlier waits, and lengthened it after each empty block.
5. An empty block of view 2 reset no residual, which added a fourth empty block.

**Fix.** See [the design](../recovery-from-empty-blocks.md).

**Cost.** One short message per lease. After a restart or a slow epoch, the overlap returns over five to eight epochs. If all last merges fail together, they move seven blocks later than before.

**Tests.** `tests/exchange/test_recovery.py`, and the tests of leases in `tests/overlay/test_resolver.py`.
