# A successor with new founders never finalized

**Found by** rerunning an independent tester's script for large successors, which timed out. It was a regression.

**Cause.** Since [a founder without a vote log abstains](restored-founder-fork.md), a successor's log came only from `loom migrate`.
A new key has no run to migrate. `loom keygen` had written its log to `store/`, and a successor uses `store-SEED/`.

**Fix.** `loom node` moves that log to the successor's store, if `store/` is the original and belongs to no run. It then invalidates
`store/` and its backups, before the node can vote. Such a founder can also follow a replacement of a successor that finalized nothing.

| Rejected | Reason |
|---|---|
| Take an empty successor store for a first start | A lost store looks the same |
| Keep the log, and mark each successor that it has served | A later successor gets its log from the earlier one, and would get a second from `store/` |

**Cost.** An unused key of 0.2.0 needs `--first-start` to found a successor, because that release left the log in place when it ran one.
If that successor's store and genesis are then deleted, the remaining files are those of an unused key, so no rule can accept only
the unused one. A quorum of such keys would fork the run. The last test below is therefore an expected failure.

**Test.** `tests/cli/test_new_founders.py`.
