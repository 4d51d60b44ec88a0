# Late founders trained on checkpoint 0

**Found by** the developers, as the remainder of [first-start.md](../first-start.md). In a simulated mesh of 76, 25 founders that started
late and heard only each other began tasks on checkpoint 0 at epoch 4, which breaks P4. So did four of 13, with two of the four
public founders among them.

**Cause.** Checkpoint 0 has no age, so confirmations prove something only if the unheard founders cannot have finalized a block.
Their number was capped at twelve, and at half of the public founders.

**Fix.** A task on checkpoint 0 needs so many confirmations that the other founders are no quorum, or those of all public founders.
With over 99 founders that takes too many polls, so under protocol 2 the epochs on that base have no task. A random sample was
rejected: a late third fills it too often among 4,000 nodes.

**Cost.** Up to 32 confirmations at the start instead of twelve. A large run trains `pipeline_depth` epochs later. If a third of the
founders or fewer are public and one of those is late, the first epochs may merge nothing.

**Tests.** The last three in `tests/sync/test_first_start.py`.
