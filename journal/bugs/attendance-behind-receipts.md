# An attendance missed the block after a failed view

**Found by** a simulated test, which had been changed to wait for the attendance, and by a second reader of that change.

**Symptom.** Among 16 nodes, an attendance waited 4 s behind receipts at a root, and reached the second leader after its selection (1 of 24 seeds, simulated).

**Cause.** Short urgent operations preceded parts only until a relay had uploaded one body of any operations in an epoch.

**Fix.** They have an allowance of their own: 1,000 bytes per epoch for presences, and as many for attendances, departures and reports. None of 48 seeds fails (simulated).

**Cost.** At most 2 kB per epoch precede the parts at a relay. The limit was one body, but other operations used up most of it.
In `benchmarks/operation_spread.py`, whose urgent operations all share one allowance, a leader names an operation after 26.6 s instead of 25.1 (1,000 nodes, one seed).

**Tests.** `test_block_after_failed_views_counts_heartbeats` in `tests/membership/test_simulated_membership.py` has its old form again.
`test_attendance_keeps_its_priority_after_a_body_of_other_operations` in `tests/membership/test_gossip.py` needs no draw.
