# Each lost segment delays every join

**Found by** an independent tester of the operator's tools.

**Symptom.** A run was migrated from a survivor that lacked the old ledger. Each newcomer of the successor stayed `registering` for longer
than the documented 64 epochs, and its activity gave no reason. On real processes a join took 85 epochs with one lost segment and 112 with
about nine (one run each). Simulated, it takes 164 with six.

**Cause.** Each holding had its own timeout of eight epochs, and a segment has about two. The first diagnosis stopped there, but a trace showed more: the
proof and the state before a lost segment often survive, and each such download reset the count of timeouts.

**Status.** The activity of a registering node says that it still fetches old epochs, and that this can delay its admission.

**Fix.** After a timeout on entries, a node asks six likely holders of each remaining segment which entries they have. An entry is reported lost if over
two thirds of them answer, and none has it. Attempts on such entries share one timeout of 56 further epochs, which only a downloaded entry resets. The node then gives up all
of them, but still fetches every other segment. Later scans try each again.

| Option | Join with six lost segments (simulated, one seed) |
|---|---|
| Before | 164 epochs |
| Survey the peers only after the first holding is given up | 166: the count rarely got there |
| One timeout for all that are reported lost | 70, when the founders count as holders. The newcomer itself stops waiting after 86 |
| Give up the whole share at once | Not built: the chain would count the node as a holder of entries that it could have fetched |

**Cost.** Up to 24 queries per timeout. A segment that only some other peer holds may be fetched after the join instead of before it.

**Tests.** `tests/sync/test_lost_retired_ledger.py`.
