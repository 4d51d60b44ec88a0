# Leavers kept the latest epochs to themselves

**Found by** the campaign of [ordinary events](ordinary-events.md), seed 3234.

**Symptom.** All three founders left within a minute. The newcomer that stayed lacked the last block.

**Cause.** A handover omitted the latest two epochs, because a quorum of voters holds them. Here every voter was a leaver.

**Fix.** If a quorum of those voters has left or is leaving, one more round covers the whole ledger.

**That fix covered only the handover, not the departure after it.** On real processes, four of five nodes handed over up to epoch 21,
finalized up to 26 and exited. The fifth, suspended for 5 s, lacked the last one or two epochs in 6 of 7 runs. The checker missed it, since it
stopped at the epoch of the announcement.

**Second fix,** which replaces the first. When its departure has ended, a leaver counts the members that stay and were present for the epochs after its
handover. If they are no quorum, or the chain has stalled, it stops voting and runs a final round. That covers one epoch more than its ledger had,
since its last vote can still finalize that. If no public node stays, a public leaver first waits until the leavers behind NAT are silent, for at most
2,048 hops. The checker now reads the disks at the exit, and omits the latest epoch only while a quorum still runs.

| Option | Why not |
|---|---|
| A final round at every exit | It doubles the queries of ordinary churn, where the staying quorum hands over in turn |
| Rounds that follow the tip while the leaver votes | Leavers that are a quorum keep moving the tip |
| A message that announces an exit | It can be lost, so silence must be handled anyway |

**The checker** also demanded a handover to a concurrent leaver that restarts seconds before the exit (seed 3153), which no leaver can
know. It counts that node only 12 epochs after its restart. See [a leaver that returns](returned-leaver.md).

**Third fix.** After the public nodes had left, a leaver had no path to a lagging member behind a symmetric NAT (seed 3034), so the latest epochs were only in the stores of stopped nodes.
The last public node now runs a final round, and then waits until those members, or 22 of them, hold all that it hands over. Missed heartbeats exclude none: the first version
dropped a member that had been suspended for twelve short epochs. The wait shares the limit of 2,048 hops.

**Open.** A member that stays silent for that long looks like a crashed one, and without a limit every stop of such a mesh would hang. The last leaver then warns. The run is paused, and needs one of those stores to resume anyway.

**Tests.** `test_leaver_hands_over_the_latest_epochs_if_their_quorum_leaves_too` and the next three in `tests/sync/test_handover.py`.
