# Credit arrives after more than five epochs

**Found by** the checker of recorded fault runs.

**Measured (simulated, 16 nodes, 40 epochs).** Without faults, all 592 credits took three to five epochs. With one crash, 9 of 554 took
six or seven, and with 60% of the nodes behind NAT and 1% loss, one of 592 took six. All arrived.

**Cause.** Only a block credits, and a receipt goes to the next two leaders. The block after a failed view has other leaders, and lacks
it. A lost claim waits four epochs for the next attempt.

**Still open.** Sending receipts to the backup leaders too would shorten the tail, at twice their traffic, but not bound it: up to `f`
leaders in a row can crash or omit operations, and voters cannot refuse a block for that without halting. No fixed bound holds under faults.

**Test.** `test_credit_arrives_within_five_epochs_although_leaders_crash` in `tests/membership/test_simulated_credit.py`, an expected failure. It runs four seeds, because three of eight
keep the bound by chance; the others take 6 to 11 epochs.

**Behind NAT.** A member behind a symmetric NAT whose group has no public collector waited eight epochs for two attempts that could not reach it. It now proves its tasks
at once: of 528 credits, none took over five epochs, against 33 (simulated, 16 nodes, one seed). On three other seeds, 21 to 40 still did. Most of those that we read were tasks that
such members had themselves finished up to nine epochs late. `test_members_that_reach_no_collector_get_all_credit` covers the first case.
