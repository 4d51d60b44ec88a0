# An audit missed a forged slice of gossip rounds

**Found by** a review of the audits.

**Cause.** An audit replayed one group against its commitment. A captured group can attest that commitment with another sketch, or
forge a merge, and blocks store only the last averages.

| Option | Outcome |
|---|---|
| Derive the commitment from the attested root | Binds the sketch, but most groups also merge |
| Fetch a merge's inputs and repeat it | Scales, but peers drop them after a few epochs, and a jury needs them for hundreds. Not built |
| Replay all groups for a whole era | A slice depends on up to 191 tasks of each group. With 64 groups, that is 12,000 tasks for a node that stays 480 epochs |
| **Replay all groups for a bounded number of tasks** | Chosen |

**Fix (protocol 2), partial.** A sampled case of group 0 also replays all groups for up to 256 tasks, and recomputes the slices of
those epochs. Its deadline grows by twice those tasks. A mismatch raises the alarm and bans nobody, since any contributor can be
the forger.

**Cost.** Such a case takes up to 256 more tasks.

**Still open.** Later epochs of an era: with 8 groups those after the 32nd, and with 64 after the fourth. `loom verify` covers them.

**Tests.** `tests/audit/test_audit_replay.py`.
