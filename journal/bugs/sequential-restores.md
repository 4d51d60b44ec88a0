# Restoring the members one at a time lost old epochs

**Found by** an independent tester of the core. Four founders were restored from the documented backup, each after the previous one
voted again. Of 500 epochs, 217 were then on no disk, and no status had warned.

**Cause.** Only a registration waited for [a quorum of holders](../history-replicas.md#a-quorum-of-holders). A member that was still
registered skipped the ledger and voted at once, so it looked recovered while its share arrived at two entries per epoch.

**Fix.** Such a member withholds its recovery nonce until it holds its share, or the other holders are a quorum. Its status
says why it waits. Retired runs had the same gap for newcomers too, and now belong to the share.

The chain does not enforce this, so it also works under protocol 1; a hostile node could misstate its share anyway. Making every
restored member wait was rejected: one lost disk would leave a mesh of four without fault tolerance for the whole download.

The first version still sent heartbeats and presences. A tester of the fix saw that departures then counted on its vote: with two of
seven waiting, one departure halted the run for good. A waiting member now sends neither, so it counts as absent, and may be evicted.

**Cost.** After two disk losses in quick succession, the second node abstains until either has its share. A further fault in that
time pauses or halts a small mesh. Joins to a successor can wait for the entries of earlier runs. Deltas delay nothing: they can be recomputed.

**Result.** Real processes: the tester's script passes. In a successor, four restores in turn kept all 250 retired entries.

## Deltas

**Fixed.** The status guards the deltas with its `History` line. A node that took a snapshot without skipping its ledger, such as a member that had slept,
showed no such line until its scan next passed the gap. A snapshot now restarts the scan, and the line stays until that has found every delta.

**Open.** An operator who ignores the line can still erase the last copy of a delta. No protocol prevents that: if every disk is erased in less time than
the cap needs to copy the deltas, some are on no disk, and a node cannot refuse its own erasure. Withholding the vote until the deltas have arrived would
only be a second warning. It would also leave a small mesh without fault tolerance for the longest of all downloads, for data that can be recomputed.

**Tests.** `tests/sync/test_sequential_restores.py`, where restores that ignore the status are an expected failure.
