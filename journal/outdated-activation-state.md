# Release 0.2.0 can store a wrong state at the upgrade

**Found by** a developer, from the cause of [another bug](outdated-node-never-exits.md). It was shown by a test, not on real nodes.

**Cause.** A node of 0.2.0 applies the block that activates protocol 2 by its own rules, and exits only at the next. If a state is
stored for that epoch, it differs from the chain's. Release 0.3.0 then derived later states from it, whose roots match no block.

**Fix.** A stored state of protocol 2 that lacks the fields of protocol 2 counts as corrupt. Readers start from an earlier state, and
the history scan repairs one that starts a segment.

**Cost.** One more encoding per state that is read.

**Test.** `tests/cli/test_protocol_1_run.py::test_state_that_release_0_2_0_stored_at_the_activation_is_ignored`.
