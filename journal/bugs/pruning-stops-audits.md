# Audits stopped once nodes pruned

**Found by** an independent tester of pruning, with 100 real nodes.

**Cause.** A node pinned a case's base only once the case was pending. It had deleted that snapshot by then, so the replay
started at epoch 0 and failed at the first pruned delta.

**Fix.** `list_audit_base_epochs` names the base of every pending case, and of the runs that can still be sampled. A node
keeps the snapshot before each, and prunes no delta after it. Without a pending case, that delays pruning by at most
two segments, which covers the default settings.

Downloading the base was rejected: a snapshot is many times the traffic cap of an epoch, and peers had deleted it too.

**Cost.** One more snapshot for the open runs, and one for each distinct base of a pending case.

**Test.** `tests/audit/test_audit_replay.py`.
