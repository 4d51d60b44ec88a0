# Release 0.2.0 can store a wrong state at the upgrade

**Found by** a developer, from the cause of [another bug](outdated-node-never-exits.md). It was shown by a test, not on real nodes.

**Cause.** A node of 0.2.0 applies the block that activates protocol 2 by its own rules, and exits only at the next. If a state is
stored for that epoch, it differs from the chain's. Release 0.3.0 then derived later states from it, whose roots match no block.

**Fix.** At first, such a state counted as corrupt. Now [both releases compute the same one](outdated-node-never-exits.md).

**Test.** `tests/cli/test_protocol_1_run.py::test_state_that_activates_the_upgrade_is_that_of_release_0_2_0`.
