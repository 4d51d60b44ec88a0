# A merge alternated between failed groups

**Found by** an independent tester of the core. Two departures put two of four groups below their threshold, and every later
block lacked one slice.

**Cause.** A failing merge went to the group with the fewest merges, which was the group that it had just left.

**Fix.** Under protocol 2, `Topology.rotate_mergers` skips the groups that the latest blocks omit. Only the first move considers
the load; later ones go round the groups, so they also pass groups that train but cannot merge.

**Cost.** After a second move, a group can hold two merges while another holds none. Protocol 1 keeps the old rule.

**Test.** `test_merge_does_not_alternate_between_failed_groups` in `tests/exchange/test_merging.py`.
