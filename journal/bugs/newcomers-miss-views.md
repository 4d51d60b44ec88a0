# A block omitted the only group while nodes joined

**Found by** `test_group_count_and_rounds_follow_a_growing_registry[2]`: four nodes, a join every two epochs, and no fault.

**Cause.** A node that joins during an era has no scheduled parent, and often requests the delta only after the proposal. The view
timers did not allow for that. Where the quorum needed such nodes, the first round could fail, and the empty default block won.

**Fix.** If newcomers outnumber half of the spare voters, a view with a block also waits for those requests.

**Result** (simulated). Before, 2 of 9 seeds lost an update; after, 0 of 12. In such an era, a view that fails anyway lasts longer.
