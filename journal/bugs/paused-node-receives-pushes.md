# A paused merger exceeds the cap

**Found by** the simulator, with a leader paused for 40 s among 256 nodes: 97 kB in one window. With 36 nodes and 8 kB, the overlay before
the changes of [exchange-overlap.md](../exchange-overlap.md) used 92 kB, and the one after them 93 kB.

**Cause.** Parents keep pushing under their leases, and a paused process revokes no credit. If the node resumes at most two blocks behind, it
finalizes the next block from its socket's buffer as if on time. That one window then holds the parts of up to four epochs.

**Fix.** A node whose clock has jumped by half an epoch, or that has seen a later commit certificate, is behind, and now reports that. Its window then
covers the epochs that it catches up on, as P5 defines. The bytes are the same: a parent cannot tell a paused child from a healthy one, and a grant per
epoch would cost a merger about 1 kB.

**It returned.** A node that holds a commit certificate but lacks the block's data starts its next window early, and that path ignored the jump of the clock. A resumed merger thus closed a window of 88 kB after one epoch (simulated),
once other changes had lengthened the test's pause. Both paths now share one condition, and the test checks the early start itself.

**Test.** `test_merger_that_is_paused_for_three_epochs_keeps_the_cap` in `tests/exchange/test_overlap.py`.
