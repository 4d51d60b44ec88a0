# Leavers kept the latest epochs to themselves

**Found by** the campaign of [ordinary events](ordinary-events.md), seed 3234.

**Symptom.** All three founders left within a minute. The newcomer that stayed lacked the last block.

**Cause.** A handover omitted the latest two epochs, because a quorum of voters holds them. Here every voter was a leaver.

**Fix.** If a quorum of those voters has left or is leaving, one more round covers the whole ledger.

**The checker** also demanded a handover to a concurrent leaver that restarts seconds before the exit (seed 3153), which no leaver can
know. It counts that node only 12 epochs after its restart. See [a leaver that returns](returned-leaver.md).

**Open.** After the public nodes have left, a leaver can have no path to a lagging member behind a symmetric NAT (seed 3034). It exits, and the
latest epochs are then only in the stores of stopped nodes. No message can cross, so the leaver cannot even tell whether that member still runs;
waiting would make every stop of a whole mesh with such a member hang. The run is paused, and needs one of those stores to resume anyway.

**Test.** `test_leaver_hands_over_the_latest_epochs_if_their_quorum_leaves_too` in `tests/sync/test_handover.py`.
