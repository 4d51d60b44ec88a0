# What attestation and credit cannot guarantee

**A forged update can be merged.** The brief wants every merged update to replay, and finalization not to wait for audits.
An update is certainly valid only if an honest node has computed it before the merge, which takes more signers than there are
hostile nodes: 401 of 4,000 at 10%. At most nine groups would remain, against 64, and each attestation would collect 401
votes. Small meshes have such a threshold. With the default at 4,000 nodes, 10% hostile nodes cannot choose to capture a group; the
bound is 0.4% for a run of 50,000 epochs (calculated), and already counts one draw per epoch for their influence on an era's end.

An audit is a second check with limits of its own. Review for this entry found one that could be closed: it compared only the
commitment, which a captured group can copy from the true result while it sends another sketch. In a direct exchange, the
auditor now compares the merged slices too (`tests/audit/test_audit_replay.py`). In gossip rounds, a slice averages all groups, so
that forgery, or a forged merge, needs [an audit of the merge](../merge-audits.md), or `loom verify`.

Undoing a merge automatically would alter finalized weights. The key holders can adopt earlier ones.

**Credit does not prove who computed.** Replicas run the same deterministic task, which is what makes their results
comparable. Whatever a node can derive from the result, it can derive for a colluder's key, and the messages are then
identical to those of two honest nodes. No rule on messages can tell the two cases apart. A task that depends on the node's key
would, but its result has no replica, so checking every one doubles the work and needs the same threshold again. A
collector that lists idle members is the same case, since it could send them the result. The gain is bounded by one credit per admitted key and epoch.

A hostile collector could also omit honest members. They now [prove their results themselves](credit-needs-absent-peers.md).
