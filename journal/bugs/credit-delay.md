# Credit arrives after more than five epochs

**Found by** the checker of recorded fault runs.

**Measured (simulated, 16 nodes, 40 epochs).** Without faults, all 592 credits took three to five epochs. With one crash, 9 of 554 took
six or seven, and with 60% of the nodes behind NAT and 1% loss, one of 592 took six. All arrived.

**Cause.** We had blamed the block after a failed view, whose leader gets no direct copy of a receipt. A trace showed that gossip reaches it in time. The late credit was that of
lost claims and of crashed collectors, whose members waited four epochs for the next attempt.

**Fix.** Up to 16 nodes, a member claims at the next collectors after two epochs, unless a receipt that lists it is spreading. With three or four crashed leaders, eight of eight seeds keep five epochs (simulated).
It sends no more claims than before. No fixed bound holds under all faults: up to `f` leaders in a row can omit operations, and voters cannot refuse a block for that without halting.

**Tests.** `test_credit_arrives_within_five_epochs_although_leaders_crash` and `test_credit_arrives_within_five_epochs_although_both_collectors_crash` in `tests/membership/test_simulated_credit.py`.

**Behind NAT.** A member behind a symmetric NAT whose group has no public collector waited eight epochs for two attempts that could not reach it. It now proves its tasks
at once: of 528 credits, none took over five epochs, against 33 (simulated, 16 nodes, one seed). On three other seeds, 21 to 40 still did. Most of those that we read were tasks that
such members had themselves finished up to nine epochs late. `test_members_that_reach_no_collector_get_all_credit` covers the first case.
