# Mergers behind symmetric NAT lacked inputs

**Found by** an independent tester of the core. Without any fault, 12 nodes with one public node merged 83% of the sketch slices.

**Cause.** A merge's inputs went only from their group to the mergers. A merger behind symmetric NAT can reach no member of a group
without a public node, so it signed without that input.

**Fix.** Two public nodes forward such an input: public mergers if there are any, and otherwise nodes of other groups. The schedule
only adds edges, so it needs no new protocol. A relay of release 0.2.0 ignores them.

**Cost.** The planner does not budget these edges. The relay's traffic budget still limits them.

**Test.** `test_mergers_behind_symmetric_nat_get_the_inputs_of_groups_without_a_public_member` in `tests/exchange/test_merging.py`.
