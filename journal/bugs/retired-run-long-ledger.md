# A long retired run of 0.1.0 was not copied

**Found by** the developer of [its custody](retired-run-custody.md).

**Cause.** Genesis version 2 has no proofs of single epochs, so its whole ledger was the run's summary. One peer names the root of a
summary, which is verified only at the end, so it was limited to 8 MB. The API also sent the ledger as one document.

| Option | Outcome |
|---|---|
| A limit that grows with the epochs | A hostile peer could feed a node garbage for days, and the ledger would stay in memory |
| Verify forwards | Leaked keys of the old run could lead a node along another branch |
| **Link backwards, then verify certificates forwards** | Chosen |

**Fix.** The summary is the genesis. The usual repair fetches entries singly, from any peers, and stores each at once. An entry counts
as held once its certificate is verified. Damaged entries are now repaired too. `/v1/ledger/EPOCH` returns 256 entries.

The same limit applied to a genesis with many inherited accounts, and now grows with their number. A peer could also add settings
that the old run id does not cover; they are reset.

**Cost.** Each downloaded entry is written twice.

**Result.** Real processes on three cores: a run of 0.1.0 with 17,806 epochs and a ledger of 9 MB. Its only holder left the successor
after 775 s. The three stores that were then compared had every entry and delta.
An export from another node's URL took 29 minutes, and had the original's weights.

**Tests.** Those of genesis version 2, and `test_summary_may_grow_with_the_accounts`, in `tests/sync/test_retired_runs.py`.
