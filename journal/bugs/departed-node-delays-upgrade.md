# A departed node delays the upgrade of a registry of four

**Found by** an independent tester of upgrades.

**Cause.** An upgrade needs 85% of the registry, so all four nodes, and a registry of four removes nobody.

**No fix of the rule is possible.** The activation is a rule of protocol 1, which stored chains and running nodes of 0.2.0 also apply.
With another rule, the two releases would compute different states for one block.

**Mitigation.** `loom steer submit` and `show` name the absent node and both remedies: start it with 0.3.0, or admit a fifth node,
after which it is evicted.

**Tests.** `test_steer_names_the_departed_node_that_delays_the_upgrade` in `tests/cli/test_protocol_1_run.py`, and the expected failure after it.
