# Leavers kept the latest epochs to themselves

**Found by** the campaign of [ordinary events](ordinary-events.md), seed 3234.

**Symptom.** All three founders left within a minute. The newcomer that stayed lacked the last block.

**Cause.** A handover omitted the latest two epochs, because a quorum of voters holds them. Here every voter was a leaver.

**Fix.** If a quorum of those voters has left or is leaving, one more round covers the whole ledger.

**The checker** also demanded two handovers that no leaver can make: to nodes to which it cannot connect (seed 3034), and to a
concurrent leaver that restarts seconds before its exit (seed 3153). It no longer counts those nodes.

**Test.** `test_leaver_hands_over_the_latest_epochs_if_their_quorum_leaves_too` in `tests/sync/test_handover.py`.
