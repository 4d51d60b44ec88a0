# An audit missed a forged slice of gossip rounds

**Found by** a review of the audits.

**Cause.** An audit replayed one group against its commitment. A captured group can attest that commitment with another sketch, or
forge a merge, and blocks store only the last averages.

| Option | Outcome |
|---|---|
| Derive the commitment from the attested root | Binds the sketch, but most groups also merge |
| Fetch a merge's inputs and repeat it | Scales, but peers dropped them after a few epochs. Built third |
| Replay all groups for a whole era | A slice depends on up to 191 tasks of each group. With 64 groups, that is 12,000 tasks for a node that stays 480 epochs |
| Replay all groups for a bounded number of tasks | Built first |

**Fix (protocol 3).** [Sampled merges are recomputed from their retained inputs](../merge-audits.md), in any epoch. Both attempts below are deleted.

In a direct exchange, the alarm for a forged sketch named the true commitment, so the signatures on the true statement were evidence against
honest members. It now names the forged statement.

**Tests.** `tests/audit/test_audit_replay.py`, `tests/node/test_merge_audits.py`.

## First attempt

**Protocol 2.** A sampled case of group 0 also replays all groups for up to 256 tasks, and recomputes the slices of
those epochs. Its deadline grows by twice those tasks. A mismatch raises the alarm and bans nobody, since any contributor can be
the forger.

**Cost.** Such a case takes up to 256 more tasks.

**Missed.** Later epochs of an era: with 8 groups those after the 32nd, and with 64 after the fourth. `loom verify` covers them.

## Second attempt

The task limit was removed. With 8 groups, 96 epochs and no churn, the audits passed, and the run finished 1,295 blocks after its last
task instead of 607 (simulated). The replay grows with groups times epochs, and a replaced auditor starts again. A full era of 64 groups
is 16,384 tasks, or eight days at 42 s each, and a node stays for 3.3 hours at 30% churn (calculated). Every such case would be dropped
with a false alarm, and would delay the end of the run by three deadlines, so the limit stays.

Drawing one late epoch does not help, because its slices depend on up to 191 earlier tasks of every group. Honest members of the captured
group could dispute its attestation without a replay, but hostile collectors can withhold that attestation from them. A fix needs peers
to retain and serve the attested inputs of merges. A capture has probability 1e-9 per group and era.
