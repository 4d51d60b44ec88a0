# A node that was stopped on a full disk lost credit

**Found by** an independent tester's record of clients' requests, once.

**Symptom.** A node had credit 11 for 12 tasks (real processes). It shows if a task ends after the disk has filled, the process ends before
a write succeeds, and the node returns after its group's private state was reset. Within that window, its replays restore the results.

**Cause.** Only a task's result can prove its credit. A failed write was retried, but until then the result was only in memory. The tip
stops at the first failed write, so up to `pipeline_depth` results were lost.

| Option | Outcome |
|---|---|
| Send an update only once its result is synced | Its group merges without it, and the work is still lost |
| Recompute the tasks after the restart | Up to 64 replays on old bases, which the node may have pruned |
| Free `disk-reserve` | The retried batch, or whatever filled the disk, takes that space |
| **Overwrite a preallocated file** | Chosen |

**Fix.** A store allocates `reserved_record` when it opens. After a failed write, the node writes its latest 320 results there, in place. A
start merges them with the stored ones, also those of retired runs.

**Cost.** 16 kB per store, and no write while the disk works.

**Limit.** A disk that refuses every write keeps nothing. A full copy-on-write file system may refuse this one; only tmpfs was tested.

**Tests.** `test_node_that_is_killed_on_a_full_disk_keeps_the_credit_of_its_last_tasks` in `tests/membership/test_late_credit.py`, and
`tests/storage/test_stores.py`.

Since protocol 3, the node writes that file [after every task](kill-before-result-sync.md).
