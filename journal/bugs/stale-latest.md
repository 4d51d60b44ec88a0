# A frozen tip was served as `latest`

**Found by** independent testers of history, storage and clients, on a cut-off, a disk-full and a banned node.

**Cause.** `is_caught_up` followed from the node's phase, and so from a flag that only downloaded entries cleared.

**Fix.** `Poller.is_tip_current` alone decides. The tip must be within two epochs of the latest verified certificate, and evidence
must be younger than four usual epochs, or 2 s. Evidence is the observation that confirms a base, or replies from so many members
that the rest is no quorum. The first alone would refuse `latest` in every pause, and any three replies would accept a minority partition.

**Cost.** In a pause, up to 13 polls per two epochs. Above 39 members, or with too few survivors, a paused mesh answers 503 for
`latest`, and a client must name an epoch.

**Test.** `tests/sync/test_tip_evidence.py`.
