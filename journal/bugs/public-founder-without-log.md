# A public founder without a vote log halted the first epoch

**Found by** the campaign of [ordinary events](ordinary-events.md).

**Symptom.** The only public founder lost its disk before epoch 1. Seven of eight nodes had their logs, but no block followed.

**Cause.** A node [without a log](restored-founder-fork.md) answers no poll about an empty ledger. The two founders behind symmetric NATs
had no other peer, so they never voted.

**Fix.** It answers while founders that every quorum includes have recently reported an empty chain. Its reply still says that it has no
log, so it is no witness itself.

**Test.** `test_founders_behind_symmetric_nats_vote_although_the_only_public_node_has_lost_its_disk` in `tests/sync/test_first_start.py`.
